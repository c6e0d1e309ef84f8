package lockstate

// A leader answers renewals without the log, so its successor must assume that a session
// was renewed until the term changed. Marks keep that from prolonging dead sessions. A
// marked session is renewed only through the log, which removes the mark. Two commands mark:
//
//   - The start of a term marks every session. One that was unmarked counts as renewed then.
//   - A silence report marks the sessions that have missed a renewal, and has the time since
//     the last one. It is repeated within a budget, and for replicas that have restarted or lagged.
//
// Invariant: if a replica has applied every committed entry and has a session marked, no
// acknowledged renewal of that session was sent after its renewedAt.
//
//   - An earlier leader confirmed its leadership after it received a renewal, so that
//     renewal was sent before a later term started.
//   - A leader marks a session before it proposes either command. Guard MARK_LOGS_RENEWAL.
//   - A logged renewal may be applied between a report's creation and the report. The leader
//     has then removed its mark, so every replica ignores the report for that session. Guard
//     REPORT_CURRENT. So does a replica whose snapshot may hide such a renewal. Guard REPORT_AFTER_SNAPSHOT.
//   - A reported duration needs no correction for drift. The wait for an expiry becomes a sum of
//     disjoint intervals on several clocks, and the drift bound holds for each of them.
//
// Marks are not in snapshots or moves. That is safe, because a replica acts on an unmarked
// session only after it has given it a full TTL.

import (
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// Before markVersion a leader may ignore marks, so no replica sets one.
	markVersion = 3
	// renewalTolerance is how late a renewal may be without causing a log write.
	renewalTolerance = 300 * time.Millisecond
	// From compactReportVersion, a report has no incarnations. REPORT_CURRENT excludes a later one anyway.
	compactReportVersion = 4
	// A table reports maxReportsPerTick sessions at a time, so that a wave of them delays no other command for long.
	maxReportsPerTick = 4096
	// A group repeats the reports of up to maxRepeatsPerInterval sessions in each repeatInterval.
	repeatInterval        = 500 * time.Millisecond
	maxRepeatsPerInterval = 512
)

// repeatBudget limits the periodic repetition of silence reports. A replica that is elected
// right after its restart has only its log, so it prolongs a session by the age of the last report.
type repeatBudget struct {
	refillTime     clock.Instant
	remainingCount int
}

func (b *repeatBudget) takeReport(now clock.Instant) bool {
	if now >= b.refillTime {
		b.refillTime, b.remainingCount = now.Add(repeatInterval), maxRepeatsPerInterval
	}
	b.remainingCount--
	return b.remainingCount >= 0
}

// getReportDelay returns how long a session with ttl is silent before it is reported.
func getReportDelay(ttl time.Duration) time.Duration {
	return min(ttl/protocol.RenewalsPerTTL+renewalTolerance, ttl/2)
}

// StartLeading discards what the replica decided in an earlier term. It returns the
// command that the leader must propose before any other.
func (s *State) StartLeading(now clock.Instant) *statepb.Command {
	s.markAllSessions(now)
	for _, table := range s.tables {
		table.watchers = nil
		for index := range table.liveness {
			table.cancelExpiry(sessionSlot(index))
			known := &table.liveness[index]
			known.isInherited, known.hasProbedWaiters, known.probeDeadline = true, false, 0
			known.validatedAt = now
			known.isReported = false
		}
	}
	event := statepb.TermEvent_TERM_EVENT_STARTED
	if s.version < markVersion {
		event = statepb.TermEvent_TERM_EVENT_STABLE
	}
	return &statepb.Command{Kind: &statepb.Command_TermEvent{TermEvent: event}}
}

// RepeatSilenceReports makes the leader report each silent session once more.
func (s *State) RepeatSilenceReports(now clock.Instant) {
	count := 0
	for _, table := range s.tables {
		for index := range table.liveness {
			if known := &table.liveness[index]; known.isReported {
				known.isReported, count = false, count+1
				table.scheduleCheck(sessionSlot(index), getReportTime(count, now))
			}
		}
	}
}

// getReportTime returns when to report the session at position among those that are due now.
func getReportTime(position int, now clock.Instant) clock.Instant {
	return now.Add(time.Duration(position/maxReportsPerTick) * actor.TickInterval)
}

func (s *State) applyTermEvent(event statepb.TermEvent, now clock.Instant) {
	switch {
	case event == statepb.TermEvent_TERM_EVENT_STABLE:
		s.unstableTermCount = 0
	case s.version < markVersion:
		s.unstableTermCount++
	default:
		s.markAllSessions(now)
	}
}

func (s *State) markAllSessions(now clock.Instant) {
	for _, table := range s.tables {
		for index := range table.liveness {
			if known := &table.liveness[index]; !known.isMarked {
				known.renewedAt, known.isMarked = now, s.version >= markVersion
			}
		}
	}
}

// needsLoggedRenewal reports whether the RENEW of c would extend a session that another
// replica may have marked.
func (t *Table) needsLoggedRenewal(index sessionSlot, c *call) bool {
	known := &t.liveness[index]
	return !c.isLogged && !known.isExpiring && (known.isMarked || known.isInherited)
}

// buildSilenceReport marks the first sessions at indexes, and schedules the others.
func (t *Table) buildSilenceReport(indexes []sessionSlot, context *Context, version uint32) *statepb.Command {
	for position := maxReportsPerTick; position < len(indexes); position++ {
		t.scheduleCheck(indexes[position], getReportTime(position, context.Now))
	}
	indexes = indexes[:min(len(indexes), maxReportsPerTick)]
	report := &statepb.SilenceReport{Sessions: t.buildSessionList(indexes), AppliedIndex: context.AppliedIndex}
	if version >= compactReportVersion {
		report.Sessions.Incarnations = nil
	}
	for _, index := range indexes {
		t.liveness[index].isMarked = true
		t.liveness[index].isReported = true
		report.SilenceMs = append(report.SilenceMs, clock.ToMilliseconds(context.Now.Sub(t.liveness[index].renewedAt)))
	}
	return &statepb.Command{Kind: &statepb.Command_ReportSilence{ReportSilence: report}}
}

func (s *State) applySilenceReport(report *statepb.SilenceReport, now clock.Instant) {
	table := s.findListedTable(report.Sessions)
	if table == nil || report.AppliedIndex+1 < s.firstAppliedIndex {
		return
	}
	for position, id := range report.Sessions.SessionIds {
		index := table.findSession(id)
		if index == 0 {
			continue
		}
		known := &table.liveness[index]
		if position >= len(report.SilenceMs) || known.renewalIndex > report.AppliedIndex {
			continue
		}
		if renewedAt := now.Add(-clock.FromMilliseconds(report.SilenceMs[position])); !known.isMarked || renewedAt < known.renewedAt {
			known.renewedAt, known.isMarked = renewedAt, true
		}
	}
}

// getCertainValidity returns how long, on a client's clock, no leader expires a session.
//
// A later leader counts from this one's renewedAt or later, but its clock may have run fast
// since then while this one ran slow. That uses up the whole allowance for drift. For an
// inherited session it may count from an earlier instant, so nothing is certain.
func (t *Table) getCertainValidity(index sessionSlot, now clock.Instant) time.Duration {
	known := &t.liveness[index]
	if known.isExpiring || known.isInherited {
		return 0
	}
	return max(t.getTTL(index)-now.Sub(known.renewedAt), 0)
}
