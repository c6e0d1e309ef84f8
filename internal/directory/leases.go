package directory

import (
	"iter"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// LeaseID identifies a lease across its epochs.
type LeaseID struct {
	Group  string
	Policy meridianv1.Policy
}

// FindIn returns the lease in directory, or nil.
func (id LeaseID) FindIn(directory *meridianv1.Directory) *meridianv1.Lease {
	return FindLease(FindGroup(directory, id.Group), id.Policy)
}

// IterateLeases yields every lease in directory order.
func IterateLeases(directory *meridianv1.Directory) iter.Seq2[LeaseID, *meridianv1.Lease] {
	return func(yield func(LeaseID, *meridianv1.Lease) bool) {
		for _, group := range directory.GetGroups() {
			for _, lease := range group.Leases {
				if !yield(LeaseID{group.Name, lease.Policy}, lease) {
					return
				}
			}
		}
	}
}

// GetLongestWait returns how long a grantor waits to outlast the leases of every policy, and
// every client deadline that has already been granted.
func GetLongestWait(directory *meridianv1.Directory, drift clock.Drift) time.Duration {
	return GetLeaseTiming(directory, meridianv1.Policy_POLICY_UNSPECIFIED).GetLongestWait(drift)
}
