package directory

import (
	"cmp"
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// ResidualValidityVersion is the first format version with residual validity, and with a namespace's own maximum TTL.
const ResidualValidityVersion = 5

// defaultFastValidity replaces the maximum TTL of a fast namespace that sets none, as the longest validity of a remote session.
// It outlasts a takeover that starts just before a renewal.
const defaultFastValidity = 10 * time.Second

// GetMaxTTL returns the longest TTL of a new session in namespace.
func GetMaxTTL(directory *meridianv1.Directory, namespace *meridianv1.Namespace) time.Duration {
	return clock.FromMilliseconds(cmp.Or(namespace.GetMaxTtlMs(), directory.GetDurationMs()))
}

// GetValidityLimit bounds the validity of a response for namespace, under a lease of leaseDuration.
// It also covers an owner whose format is too old for the namespace's maximum TTL.
func GetValidityLimit(namespace *meridianv1.Namespace, leaseDuration time.Duration) time.Duration {
	if namespace.LeaseOverrunMs == 0 {
		return leaseDuration
	}
	return max(leaseDuration, cmp.Or(clock.FromMilliseconds(namespace.MaxTtlMs), defaultFastValidity))
}

// GetSecondaryOverrun returns by how much a remote session of namespace may outlast the lease once it has had a secondary.
// If that is 0, no holder could outlast a takeover, so the namespace gets no secondary.
func GetSecondaryOverrun(directory *meridianv1.Directory, namespace *meridianv1.Namespace) time.Duration {
	if namespace.Policy != meridianv1.Policy_POLICY_FAST {
		return 0
	}
	validity := cmp.Or(clock.FromMilliseconds(namespace.MaxTtlMs), min(GetMaxTTL(directory, namespace), defaultFastValidity))
	return max(validity-GetLeaseTiming(directory, namespace.Policy).Duration, 0)
}

// GetLongestValidity bounds the validity of each response of the present owner of namespace that may not have expired.
func GetLongestValidity(directory *meridianv1.Directory, namespace *meridianv1.Namespace) time.Duration {
	return GetValidityLimit(namespace, GetLeaseTiming(directory, namespace.Policy).LongestDuration)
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
		description += fmt.Sprintf(", or as soon as group %s returns", namespace.SuspendedGroup)
	}
	return description
}
