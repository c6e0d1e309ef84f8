package directory

import (
	"cmp"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// ResidualValidityVersion is the first format version with residual validity, and with a namespace's own maximum TTL.
const ResidualValidityVersion = 5

// FastValidityVersion is the first format version in which the overrun of a fast namespace follows its lease, and precedes its first secondary.
const FastValidityVersion = 6

// LocalOverrunVersion is the first format version with ExtendsLocalSessions.
const LocalOverrunVersion = 6

// These are part of the global format, because they decide Namespace.lease_overrun_ms.
const (
	// MinFastValidity is the least that replaces the maximum TTL of a fast namespace that sets none, as the longest validity of a remote session.
	// It equals the default TTL of the clients.
	MinFastValidity = 10 * time.Second
	// takeoverSlack covers the round trips of a takeover, and of the renewals before and after it.
	takeoverSlack = 2 * time.Second
	// stallDuration is what a takeover may take in addition, beside a slow link.
	stallDuration = 2 * time.Second
	// defaultDrift stands for max_clock_drift, which is not replicated.
	defaultDrift clock.Drift = 0.1
	// roundTripOverrun makes up for the age of the lease's last renewal: one renewal interval and one round trip.
	roundTripOverrun = 500 * time.Millisecond
)

// GetTakeoverTTL returns the shortest TTL, in whole seconds, with which a remote holder outlasts
// a takeover under a fast lease of leaseDuration that starts just before a renewal.
func GetTakeoverTTL(leaseDuration time.Duration, drift clock.Drift) time.Duration {
	ttl := (drift.AddMargin(leaseDuration) + takeoverSlack) * protocol.RenewalsPerTTL / (protocol.RenewalsPerTTL - 1)
	return (ttl + time.Second - 1).Truncate(time.Second)
}

// GetMaxTTL returns the longest TTL of a new session in namespace.
func GetMaxTTL(directory *meridianv1.Directory, namespace *meridianv1.Namespace) time.Duration {
	return clock.FromMilliseconds(cmp.Or(namespace.GetMaxTtlMs(), directory.GetDurationMs()))
}

// GetValidityLimit bounds the validity of a response for namespace, under a lease of leaseDuration.
// It also covers an owner whose format is too old for the namespace's maximum TTL.
func GetValidityLimit(directory *meridianv1.Directory, namespace *meridianv1.Namespace, leaseDuration time.Duration) time.Duration {
	switch {
	case namespace.LeaseOverrunMs == 0:
		return leaseDuration
	case namespace.MaxTtlMs != 0:
		return max(leaseDuration, clock.FromMilliseconds(namespace.MaxTtlMs))
	case directory.GetVersion() < FastValidityVersion: // Guard FAST_VALIDITY_VERSION: a transfer in that format records no more.
		return max(leaseDuration, MinFastValidity)
	}
	// Guard FAST_VALIDITY_RECOVERY: a global recovery waits no longer.
	return max(leaseDuration, min(leaseDuration+clock.FromMilliseconds(namespace.LeaseOverrunMs), protocol.MaxValidity))
}

// GetSecondaryOverrun returns by how much a remote session of namespace may outlast the lease, if it can have a secondary.
// If that is 0, no holder could outlast a takeover, so the namespace gets no secondary.
func GetSecondaryOverrun(directory *meridianv1.Directory, namespace *meridianv1.Namespace) time.Duration {
	if namespace.Policy != meridianv1.Policy_POLICY_FAST {
		return 0
	}
	leaseDuration, validity := GetLeaseTiming(directory, namespace.Policy).Duration, MinFastValidity
	if directory.GetVersion() >= FastValidityVersion {
		validity = min(max(validity, GetTakeoverTTL(leaseDuration, defaultDrift)+stallDuration), protocol.MaxValidity)
	}
	return max(cmp.Or(clock.FromMilliseconds(namespace.MaxTtlMs), min(GetMaxTTL(directory, namespace), validity))-leaseDuration, 0)
}

// GetRoundTripOverrun returns the overrun that gives a remote session of a fast namespace its whole TTL, if the maximum TTL is
// near the lease's duration. The rest of the lease alone does not outlast a stall together with that session's own round trip.
func GetRoundTripOverrun(directory *meridianv1.Directory, namespace *meridianv1.Namespace) time.Duration {
	excess := clock.FromMilliseconds(namespace.MaxTtlMs) - GetLeaseTiming(directory, namespace.Policy).Duration
	if namespace.MaxTtlMs == 0 || excess >= roundTripOverrun {
		return 0
	}
	return max(roundTripOverrun+min(excess, 0), 0)
}

// IsLeavingRegion reports whether a move will make the local sessions of a fast namespace remote, and may give them the overrun first.
func IsLeavingRegion(directory *meridianv1.Directory, namespace *meridianv1.Namespace) bool {
	return namespace.Move.GetRecordsSource() && directory.GetVersion() >= LocalOverrunVersion &&
		namespace.Policy == meridianv1.Policy_POLICY_FAST && namespace.LeaseOverrunMs != 0 && !AwaitsSource(namespace) &&
		FindGroup(directory, namespace.Move.DestinationGroup).GetRegion() != FindGroup(directory, namespace.Group).GetRegion()
}

// ExtendsLocalSessions reports whether local sessions get the overrun, so that their first renewal at the destination of a move may be slow.
// No copy has those sessions, so it requires that none can be activated. It ends only with the move, which records a residual validity.
func ExtendsLocalSessions(directory *meridianv1.Directory, namespace *meridianv1.Namespace) bool {
	return namespace.Secondary == nil && IsLeavingRegion(directory, namespace) // Guard MOVE_ENDS_SECONDARY.
}

// GetLongestValidity bounds the validity of each response of the present owner of namespace that may not have expired.
func GetLongestValidity(directory *meridianv1.Directory, namespace *meridianv1.Namespace) time.Duration {
	return GetValidityLimit(directory, namespace, GetLeaseTiming(directory, namespace.Policy).LongestDuration)
}

// GetResidualRemainder returns the part of residual, which may be nil, that is not known to have passed.
func GetResidualRemainder(residual *meridianv1.ResidualValidity) time.Duration {
	return clock.FromMilliseconds(residual.GetDurationMs() - residual.GetElapsedMs())
}

// AwaitsSource reports whether the source of the last move of namespace may still renew its sessions.
func AwaitsSource(namespace *meridianv1.Namespace) bool {
	return namespace.GetResidualValidity().GetSourceGroup() != ""
}

// GetTableGroup returns the group that has the table of namespace, or "".
func GetTableGroup(namespace *meridianv1.Namespace) string {
	return cmp.Or(namespace.Group, namespace.SuspendedGroup)
}

// DescribeResidualWait tells a client or an operator when a namespace with a residual validity gets an owner.
func DescribeResidualWait(namespace *meridianv1.Namespace, drift clock.Drift) string {
	residual := namespace.ResidualValidity
	description := fmt.Sprintf("earlier holders may still have their locks, so it serves again in about %s",
		drift.AddMargin(GetResidualRemainder(residual)).Round(time.Second))
	if residual.SourceGroup != "" {
		description += fmt.Sprintf(", counted from when group %s has answered or lost its lease", residual.SourceGroup)
	}
	if namespace.SuspendedGroup != "" {
		description += fmt.Sprintf(", or as soon as group %s returns with its locks", namespace.SuspendedGroup)
	}
	return description
}
