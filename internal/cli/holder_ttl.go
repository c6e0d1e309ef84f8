package cli

import (
	"context"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// ttlChecksPerTTL leaves several attempts between half of the TTL and the quarter at which the command gets SIGTERM.
const ttlChecksPerTTL = 12

// maxTTLPerValidity limits the TTL relative to the longest validity from a server of 0.6.0, which shrinks it by the drift bound.
// It has no effect under the default max_clock_drift.
const maxTTLPerValidity = 1.25

// heldGrant is a grant and the namespace of its locks.
type heldGrant struct {
	*client.Grant
	namespace string
}

// getMarginLimit returns the longest TTL whose margins fit into the renewals of the namespace called name.
func getMarginLimit(response *meridianv1.AdminResponse, name string) time.Duration {
	current := response.GetDirectory()
	namespace := directory.FindNamespace(current, name)
	switch timing := directory.GetLeaseTiming(current, namespace.GetPolicy()); {
	case timing.Policy == meridianv1.Policy_POLICY_FAST:
		// A stall of the owner's links that the lease survives can leave less than a quarter of its duration.
		return max(min(timing.Duration/2, directory.GetMaxTTL(current, namespace)), protocol.MinSessionTTL)
	case namespace.GetMaxTtlMs() != 0:
		return directory.GetMaxTTL(current, namespace)
	case current.GetVersion() < directory.FastPolicyVersion:
		return min(timing.Duration, time.Duration(maxTTLPerValidity*float64(clock.Drift(response.GetMaxClockDrift()).SubtractMargin(timing.Duration))))
	default:
		return timing.Duration
	}
}

// readEffectiveTTL returns ttl, limited by the namespace's lease or maximum TTL, or else previous.
// No renewal is valid for longer than that limit, which an operator can change during a session.
func readEffectiveTTL(ctx context.Context, call *invocation, grant heldGrant, ttl, previous time.Duration) time.Duration {
	// The gateway's copy needs no global majority.
	response, err := queryDirectoryEntry(ctx, call, &meridianv1.GetDirectory{Cached: true}, grant.namespace)
	limited := min(ttl, getMarginLimit(response, grant.namespace))
	// The directory has a raised duration before the grant's validity does.
	if err != nil || limited == 0 || limited > previous && grant.Remaining() < limited/2 {
		return previous
	}
	return limited
}

// readInitialTTL reads the directory only if grant is short of time.
func readInitialTTL(call *invocation, grant heldGrant, ttl time.Duration) time.Duration {
	if grant.Remaining() >= ttl/2 {
		return ttl
	}
	ctx, cancel := context.WithTimeout(grant.Context(), ttl/ttlChecksPerTTL)
	defer cancel()
	return readEffectiveTTL(ctx, call, grant, ttl, ttl)
}

// watchEffectiveTTL sends the values that follow effective until ctx ends. It reads the
// directory only while grant is short of time, or once per ttl while that is limited.
func watchEffectiveTTL(ctx context.Context, call *invocation, grant heldGrant, ttl, effective time.Duration, changes chan<- time.Duration) {
	for readAt := time.Now(); ; {
		select {
		case <-time.After(effective / ttlChecksPerTTL):
		case <-ctx.Done():
			return
		}
		if grant.Remaining() >= effective/2 && (effective == ttl || time.Since(readAt) < ttl) {
			continue
		}
		readAt, effective = time.Now(), readEffectiveTTL(ctx, call, grant, ttl, effective)
		select {
		case changes <- effective:
		case <-ctx.Done():
		}
	}
}
