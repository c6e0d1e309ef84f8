package directory

import (
	"cmp"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// DefaultFastDuration outlasts a stall of 2 s on every link, two round trips and two renewal intervals.
// It is part of the global format, because the first fast lease records it.
const DefaultFastDuration = 3500 * time.Millisecond

const (
	// renewingIntervalCount is how many renewal intervals after an acknowledgement a lease still counts as renewing.
	renewingIntervalCount = 4
	maxRenewalInterval    = time.Second
	// These are the least numbers of renewals in one duration.
	renewalsPerDuration     = 8
	fastRenewalsPerDuration = 14
	idleRenewalsPerDuration = 3
)

// LeaseTiming is the policy and the durations of a lease. Every interval and wait of that lease derives from it.
type LeaseTiming struct {
	Policy meridianv1.Policy
	// Duration is the length of a renewal, and the longest validity in a response.
	Duration time.Duration
	// LongestDuration bounds every renewal and every validity under the lease that may not have expired.
	LongestDuration time.Duration
	// delegationDuration is the Duration of the other policies.
	delegationDuration time.Duration
}

// GetLeaseTiming returns the timing that current sets for policy. The fast policy's durations never
// exceed the others', so POLICY_UNSPECIFIED gives a timing that covers every lease.
func GetLeaseTiming(current *meridianv1.Directory, policy meridianv1.Policy) LeaseTiming {
	duration := clock.FromMilliseconds(current.GetDurationMs())
	timing := LeaseTiming{policy, duration, clock.FromMilliseconds(current.GetLongestDurationMs()), duration}
	if policy == meridianv1.Policy_POLICY_FAST {
		timing.Duration = min(duration, cmp.Or(clock.FromMilliseconds(current.GetFastDurationMs()), DefaultFastDuration))
		// Guard FAST_LONGEST_UNKNOWN: a view that an earlier release built has other groups' fast leases, but not this field.
		timing.LongestDuration = cmp.Or(clock.FromMilliseconds(current.GetLongestFastDurationMs()), timing.LongestDuration)
	}
	return timing
}

// WithTerms returns the timing of a lease under terms, which can lag behind the directory's duration.
func (t LeaseTiming) WithTerms(terms *meridianv1.LeaseTerms) LeaseTiming {
	t.Duration = clock.FromMilliseconds(terms.GetDurationMs())
	return t
}

// GetLongestWait returns how long a grantor waits to outlast every renewal of the lease, and every client deadline from it.
func (t LeaseTiming) GetLongestWait(drift clock.Drift) time.Duration {
	return drift.AddMargin(t.LongestDuration)
}

// GetRenewalInterval returns how often a group renews the lease. A fast lease without
// namespaces only has to keep running, so that its group can take one over.
func (t LeaseTiming) GetRenewalInterval(hasNamespaces bool) time.Duration {
	switch {
	case t.Policy != meridianv1.Policy_POLICY_FAST:
		return min(maxRenewalInterval, t.Duration/renewalsPerDuration)
	case hasNamespaces:
		return min(maxRenewalInterval, t.Duration/fastRenewalsPerDuration)
	default:
		return min(maxRenewalInterval, t.Duration/idleRenewalsPerDuration)
	}
}

// GetRenewingPeriod returns for how long after an acknowledgement the lease counts as renewing.
// One request renews all of a group's leases, so a fast lease needs no longer than the others.
func (t LeaseTiming) GetRenewingPeriod() time.Duration {
	if t.Policy == meridianv1.Policy_POLICY_FAST {
		return min(t.Duration, LeaseTiming{Duration: t.delegationDuration}.GetRenewingPeriod())
	}
	return renewingIntervalCount * t.GetRenewalInterval(true)
}
