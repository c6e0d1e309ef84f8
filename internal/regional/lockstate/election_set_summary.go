package lockstate

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/electionset"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// A status has a new summary if the last one has visited at most maxUncachedCount records and sets, or is older than
	// setCheckInterval. One that takes several slices is built by the ticks, with at least summaryInterval between two.
	maxUncachedCount = 512
	summaryInterval  = time.Second
)

// setSummarizer builds a leader's summaries of the election sets in slices.
type setSummarizer struct {
	// latest is the last complete summary, which has visited visitedCount records and sets.
	latest                 map[string][]*meridianv1.ElectionSetStatus
	visitedCount           int
	startedAt, completedAt clock.Instant
	// pending is nil unless a summary is in progress. It adds the records first, and then the registry's sets.
	pending       *electionset.Summary
	recordCursor  recordCursor
	hasAllRecords bool
	setCursor     electionset.Cursor
}

// SummarizeElectionSets returns the sets of each namespace, which the caller must not modify. Only a leader may report them.
func (s *State) SummarizeElectionSets(now clock.Instant) map[string][]*meridianv1.ElectionSetStatus {
	m := &s.setSummarizer
	if m.pending == nil && (m.visitedCount <= maxUncachedCount || m.startedAt == m.completedAt && now.Sub(m.completedAt) >= setCheckInterval) {
		s.advanceSetSummary(now)
	}
	return m.latest
}

func (s *State) tickSetSummary(now clock.Instant) {
	if m := &s.setSummarizer; m.pending != nil || now.Sub(m.completedAt) >= max(summaryInterval, 2*m.completedAt.Sub(m.startedAt)) {
		s.advanceSetSummary(now)
	}
}

func (s *State) advanceSetSummary(now clock.Instant) {
	m := &s.setSummarizer
	if m.pending == nil {
		*m = setSummarizer{latest: m.latest, startedAt: now, pending: &electionset.Summary{}}
	}
	if !m.hasAllRecords {
		m.visitedCount += s.visitSetRecords(&m.recordCursor, func(table *Table, name string, record lockstore.ElectionSet) {
			mayLackMembers := s.electionSets.StartedAt() == 0 || s.electionSets.MayLackMembers(table.arrivedAt, now)
			if !s.electionSets.HasSet(table.GetName(), name) && (record.ListedUntilAge != 0 || !mayLackMembers) {
				m.pending.AddSet(table.GetName(), describeAbsentSet(name, record))
			}
		})
		if m.hasAllRecords = m.recordCursor == (recordCursor{}); !m.hasAllRecords {
			return
		}
	}
	if m.visitedCount += s.electionSets.SummarizeSets(m.pending, &m.setCursor); m.setCursor == 0 {
		m.latest, m.completedAt, m.pending = m.pending.GroupByNamespace(), now, nil
	}
}
