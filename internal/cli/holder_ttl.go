package cli

import (
	"context"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// ttlChecksPerTTL leaves several attempts between half of the TTL and the quarter at which the command gets SIGTERM.
const ttlChecksPerTTL = 12

// maxTTLPerValidity limits the TTL relative to the longest validity of a renewal. It has no effect under the default max_clock_drift.
const maxTTLPerValidity = 1.25

// readEffectiveTTL returns ttl, limited to the delegation duration, or else previous. An operator
// can lower that duration below a live session's TTL, and no renewal is valid for longer.
// A large max_clock_drift shortens that validity further.
func readEffectiveTTL(ctx context.Context, call *invocation, grant *client.Grant, ttl, previous time.Duration) time.Duration {
	// The gateway's copy needs no global majority.
	read := &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{Cached: true}}
	response, err := call.Admin(ctx, &meridianv1.AdminRequest{Action: read})
	duration := clock.FromMilliseconds(response.GetDirectory().GetDurationMs())
	longestValidity := clock.Drift(response.GetMaxClockDrift()).Shrink(duration)
	limited := min(ttl, duration, time.Duration(maxTTLPerValidity*float64(longestValidity)))
	// The directory has a raised duration before the grant's validity does.
	if err != nil || limited == 0 || limited > previous && grant.Remaining() < limited/2 {
		return previous
	}
	return limited
}

// readInitialTTL reads the directory only if grant is short of time.
func readInitialTTL(call *invocation, grant *client.Grant, ttl time.Duration) time.Duration {
	if grant.Remaining() >= ttl/2 {
		return ttl
	}
	ctx, cancel := context.WithTimeout(grant.Context(), ttl/ttlChecksPerTTL)
	defer cancel()
	return readEffectiveTTL(ctx, call, grant, ttl, ttl)
}

// watchEffectiveTTL sends the values that follow effective until ctx ends. It reads the
// directory only while grant is short of time, or once per ttl while that is limited.
func watchEffectiveTTL(ctx context.Context, call *invocation, grant *client.Grant, ttl, effective time.Duration, changes chan<- time.Duration) {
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
