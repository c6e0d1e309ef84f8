package contention

import (
	"cmp"
	"maps"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// retainedLockCount is the number of locks that a summary keeps for each ranking.
	retainedLockCount = 128
	// maxSourceCount excludes the zero Source, which sums all further ones.
	maxSourceCount = 128
)

var rankings = []protocol.LockRanking{protocol.CompareByQueue, protocol.CompareByRate, protocol.CompareByWait, protocol.CompareByHold}

// Source is the origin of a session.
type Source struct {
	Identity protocol.IdentityID
	Region   protocol.RegionID
}

// Summary has the counts of an interval.
type Summary struct {
	Start, End clock.Instant
	locks      map[string]*meridianv1.LockContention
	sources    map[Source]*meridianv1.TrafficSource
}

func newSummary(start clock.Instant) *Summary {
	return &Summary{Start: start, End: start, locks: map[string]*meridianv1.LockContention{}, sources: map[Source]*meridianv1.TrafficSource{}}
}

// EnsureLock returns the counts of name, which it adds if they are missing.
func (s *Summary) EnsureLock(name string) *meridianv1.LockContention {
	if s.locks[name] == nil {
		s.locks[name] = &meridianv1.LockContention{Name: name}
	}
	return s.locks[name]
}

// ensureSource calls getIdentityName only for a new source.
func (s *Summary) ensureSource(source Source, getIdentityName func() string) *meridianv1.TrafficSource {
	if counts := s.sources[source]; counts != nil {
		return counts
	}
	switch {
	case source == Source{}:
		s.sources[source] = &meridianv1.TrafficSource{}
	case len(s.sources) < maxSourceCount || len(s.sources) == maxSourceCount && s.sources[Source{}] != nil:
		s.sources[source] = &meridianv1.TrafficSource{Identity: getIdentityName()}
	default:
		return s.ensureSource(Source{}, nil)
	}
	return s.sources[source]
}

// addSummary extends s by the interval that follows it.
func (s *Summary) addSummary(next *Summary) {
	s.End = next.End
	for name, added := range next.locks {
		sum := s.EnsureLock(name)
		sum.GrantCount, sum.RejectionCount = sum.GrantCount+added.GrantCount, sum.RejectionCount+added.RejectionCount
		sum.WaitCount, sum.TotalWaitUs, sum.MaxWaitUs = sum.WaitCount+added.WaitCount, sum.TotalWaitUs+added.TotalWaitUs, max(sum.MaxWaitUs, added.MaxWaitUs)
		sum.HoldCount, sum.TotalHoldUs, sum.MaxHoldUs = sum.HoldCount+added.HoldCount, sum.TotalHoldUs+added.TotalHoldUs, max(sum.MaxHoldUs, added.MaxHoldUs)
	}
	for _, source := range next.sortSources() {
		added := next.sources[source]
		sum := s.ensureSource(source, added.GetIdentity)
		sum.GrantCount, sum.RejectionCount = sum.GrantCount+added.GrantCount, sum.RejectionCount+added.RejectionCount
	}
}

// ListTopLocks returns the first count locks of each ranking, without duplicates.
func (s *Summary) ListTopLocks(count int) (top []*meridianv1.LockContention) {
	locks := slices.Collect(maps.Values(s.locks))
	for _, ranking := range rankings {
		top = append(top, protocol.SelectTopLocks(locks, ranking, count)...)
	}
	slices.SortFunc(top, protocol.CompareByQueue)
	return slices.Compact(top)
}

func (s *Summary) trimLocks() {
	top := s.ListTopLocks(retainedLockCount)
	s.locks = make(map[string]*meridianv1.LockContention, len(top))
	for _, lock := range top {
		s.locks[lock.Name] = lock
	}
}

func (s *Summary) sortSources() []Source {
	getTotal := func(source Source) uint64 { return s.sources[source].GrantCount + s.sources[source].RejectionCount }
	return slices.SortedFunc(maps.Keys(s.sources), func(a, b Source) int {
		return cmp.Or(cmp.Compare(getTotal(b), getTotal(a)), cmp.Compare(a.Identity, b.Identity), cmp.Compare(a.Region, b.Region))
	})
}

// ListSources returns the sources, busiest first.
func (s *Summary) ListSources(getRegionName func(protocol.RegionID) string) (sources []*meridianv1.TrafficSource) {
	for _, source := range s.sortSources() {
		s.sources[source].Region = getRegionName(source.Region)
		sources = append(sources, s.sources[source])
	}
	return sources
}
