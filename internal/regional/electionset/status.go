package electionset

import (
	"cmp"
	"slices"
	"sort"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// These keep a status within one frame, and bound the number of metric series.
const (
	maxListedSets       = 256
	maxListedLeaderless = 100
	// maxSummarizedLeaderless names of each set are in a summary, if they fit in protocol.MaxNameLength.
	maxSummarizedLeaderless = 5
)

// unresponsiveLeaderDelay exceeds responseTimeout, so that one late poll raises no warning.
const unresponsiveLeaderDelay = 2 * responseTimeout

// namespaceSet is the status of a set, and its namespace.
type namespaceSet struct {
	namespace string
	*meridianv1.ElectionSetStatus
}

// Summary lists up to maxListedSets sets, and sums the others in one entry for each namespace. The zero value is empty.
type Summary struct {
	sets              []namespaceSet
	totalsByNamespace map[string]*meridianv1.ElectionSetStatus
}

// SummarizeSets adds one slice of the registry's sets to summary, advances cursor, and returns their number.
func (r *Registry) SummarizeSets(summary *Summary, cursor *Cursor) (setCount int) {
	sets := r.listSlice(cursor)
	for _, s := range sets {
		summary.AddSet(s.key.namespace, s.buildSummary())
	}
	return len(sets)
}

// AddSet takes ownership of status.
func (m *Summary) AddSet(namespace string, status *meridianv1.ElectionSetStatus) {
	if m.sets = append(m.sets, namespaceSet{namespace, status}); len(m.sets) == 4*maxListedSets {
		m.omitExcessSets()
	}
}

func (m *Summary) omitExcessSets() {
	sets := m.sets
	slices.SortStableFunc(sets, func(a, b namespaceSet) int { return cmp.Compare(b.LeaderlessCount, a.LeaderlessCount) })
	// Sets with leaderless elections have priority.
	boundary := sort.Search(len(sets), func(index int) bool { return sets[index].LeaderlessCount == 0 })
	getNamespace := func(s namespaceSet) string { return s.namespace }
	leaderless, omittedLeaderless := splitAtLimit(sets[:boundary], maxListedSets, getNamespace)
	led, omittedLed := splitAtLimit(sets[boundary:], maxListedSets-len(leaderless), getNamespace)
	if m.sets = slices.Concat(leaderless, led); m.totalsByNamespace == nil {
		m.totalsByNamespace = map[string]*meridianv1.ElectionSetStatus{}
	}
	for _, s := range slices.Concat(omittedLeaderless, omittedLed) {
		if m.totalsByNamespace[s.namespace] == nil {
			m.totalsByNamespace[s.namespace] = &meridianv1.ElectionSetStatus{Name: protocol.OmittedSetsName}
		}
		addGauges(m.totalsByNamespace[s.namespace], s.ElectionSetStatus)
	}
}

// GroupByNamespace ends the summary. It returns the sets of each namespace in the order of their names.
func (m *Summary) GroupByNamespace() map[string][]*meridianv1.ElectionSetStatus {
	m.omitExcessSets()
	summaries := map[string][]*meridianv1.ElectionSetStatus{}
	for _, s := range m.sets {
		summaries[s.namespace] = append(summaries[s.namespace], s.ElectionSetStatus)
		if total := m.totalsByNamespace[s.namespace]; total != nil && s.Name == protocol.OmittedSetsName { // Metric series must be distinct.
			addGauges(s.ElectionSetStatus, total)
			delete(m.totalsByNamespace, s.namespace)
		}
	}
	for namespace, total := range m.totalsByNamespace {
		summaries[namespace] = append(summaries[namespace], total)
	}
	for _, listed := range summaries {
		slices.SortFunc(listed, func(a, b *meridianv1.ElectionSetStatus) int { return cmp.Compare(a.Name, b.Name) })
	}
	return summaries
}

// addGauges omits the counters, whose sum would jump whenever the selection of sets changes.
func addGauges(total, status *meridianv1.ElectionSetStatus) {
	total.MemberCount += status.MemberCount
	total.FailingMemberCount += status.FailingMemberCount
	total.ElectionCount += status.ElectionCount
	total.LeaderlessCount += status.LeaderlessCount
	total.UnresponsiveLeaderCount += status.UnresponsiveLeaderCount
	total.PendingHandoverCount += status.PendingHandoverCount
}

// splitAtLimit keeps up to limit sets, round robin over their namespaces, and each namespace's in order.
func splitAtLimit[T any](sets []T, limit int, getNamespace func(T) string) (kept, omitted []T) {
	if len(sets) <= limit {
		return sets, nil
	}
	var rounds [][]T
	countsByNamespace := map[string]int{}
	for _, s := range sets {
		index := min(countsByNamespace[getNamespace(s)], limit)
		countsByNamespace[getNamespace(s)]++
		if index == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[index] = append(rounds[index], s)
	}
	ordered := slices.Concat(rounds...)
	return slices.Clone(ordered[:limit]), ordered[limit:]
}

// DescribeSet returns nil if the set is unknown.
func (r *Registry) DescribeSet(now clock.Instant, namespace, name string) *meridianv1.ElectionSetStatus {
	s := r.setsByKey[setKey{namespace, name}]
	if s == nil {
		return nil
	}
	status := s.buildSummary()
	status.LeaderlessElections = slices.Sorted(slices.Values(s.leaderlessNames))
	for _, m := range s.members {
		status.Members = append(status.Members, m.describe(now))
	}
	slices.SortStableFunc(status.Members, func(a, b *meridianv1.ElectionSetMember) int { return cmp.Compare(a.Label, b.Label) })
	return status
}

// electionCounts is the result of the last pass, so that a status takes no scan of the elections.
type electionCounts struct {
	leaderlessCount, pendingHandoverCount uint32
	unresponsiveLeaderCount               uint32
	leaderlessNames                       []string
}

func (s *set) countElections() {
	s.electionCounts = electionCounts{}
	for _, m := range s.members {
		if s.plannedAt.Sub(m.pollDueAt) > unresponsiveLeaderDelay {
			s.unresponsiveLeaderCount += uint32(m.heldCount)
		}
	}
	for _, e := range s.pending {
		switch {
		case e.holder != nil:
			s.pendingHandoverCount += uint32(countIf(e.holder != e.target))
		case !e.isHeld:
			if s.leaderlessCount++; s.leaderlessCount <= maxListedLeaderless {
				s.leaderlessNames = append(s.leaderlessNames, e.name)
			}
		case s.hasPlan: // Until then, the holder may not have polled this planner yet.
			s.unresponsiveLeaderCount++
		}
	}
}

func (e *election) addToMemberCounts(count int) {
	if e.holder != nil {
		e.holder.heldCount += count
	}
	for _, m := range e.waiters {
		m.queuedCount += count
	}
}

func (s *set) buildSummary() *meridianv1.ElectionSetStatus {
	status := &meridianv1.ElectionSetStatus{
		Name: s.key.name, ElectionCount: uint32(len(s.elections)), LeaderlessCount: s.leaderlessCount,
		PendingHandoverCount: s.pendingHandoverCount, LeaderChangeTotal: s.leaderChangeTotal, FailureTotal: s.failureTotal,
		UnresponsiveLeaderCount: s.unresponsiveLeaderCount,
	}
	size := 0
	for _, name := range s.leaderlessNames[:min(len(s.leaderlessNames), maxSummarizedLeaderless)] {
		if size += len(name); size <= protocol.MaxNameLength {
			status.LeaderlessElections = append(status.LeaderlessElections, name)
		}
	}
	slices.Sort(status.LeaderlessElections)
	for _, m := range s.members {
		if !m.hasEnded {
			status.MemberCount++
			status.FailingMemberCount += uint32(countIf(m.isFailing()))
		}
	}
	return status
}

func (m *member) describe(now clock.Instant) *meridianv1.ElectionSetMember {
	described := &meridianv1.ElectionSetMember{
		Label: m.label, Weight: uint32(m.weight), Priority: int32(m.rank >> 1), ElectionCount: uint32(len(m.catalog.elections)),
		LeaderCount: uint32(m.heldCount), StandbyCount: uint32(m.queuedCount), FailureCount: uint32(m.history.failureCount),
	}
	switch {
	case m.isLeaving:
		described.State = meridianv1.ElectionSetMemberState_ELECTION_SET_MEMBER_STATE_LEAVING
	case m.hasEnded || now.Sub(m.pollDueAt) > responseTimeout:
		described.State = meridianv1.ElectionSetMemberState_ELECTION_SET_MEMBER_STATE_UNRESPONSIVE
	case m.probation == nil:
		described.State = meridianv1.ElectionSetMemberState_ELECTION_SET_MEMBER_STATE_ACTIVE
	case m.isFailing() && m.probation.step == 0:
		described.State = meridianv1.ElectionSetMemberState_ELECTION_SET_MEMBER_STATE_BACKOFF
		described.BackoffRemainingMs = clock.ToMilliseconds(max(m.getStepEnd().Sub(now), 0))
	default:
		described.State = meridianv1.ElectionSetMemberState_ELECTION_SET_MEMBER_STATE_PROBATION
	}
	return described
}
