package regional

// This file carries the queries of lockstate/ages.go. A new leader asks each other voter once. A
// follower asks its leader periodically. Both ends must be in one term (Guard AGE_TERM), and the
// replica that answers must have applied every entry that the other relies on (Guard AGE_APPLIED).

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	ageRetryInterval = 100 * time.Millisecond
	agePollInterval  = time.Second
)

// ageReader reads the pages of one other replica.
type ageReader struct {
	node    string
	term    uint64
	cursor  *peerpb.SessionCursor
	queryAt clock.Instant
}

// advance returns true if reply has the expected page and is not the last. After the last, the next query is due at restartAt.
func (a *ageReader) advance(reply *peerpb.SessionAgeReply, restartAt clock.Instant) bool {
	if cursor := reply.Query.Cursor; cursor.GetNamespace() != a.cursor.GetNamespace() || cursor.GetSlot() != a.cursor.GetSlot() || a.queryAt == clock.Never {
		return false
	}
	a.cursor, a.queryAt = reply.NextCursor.CloneVT(), restartAt
	return a.cursor != nil
}

// voterAges is a leader's progress in reading the voters that it had at the start of its term.
type voterAges struct {
	readers    []ageReader
	startIndex uint64
}

func (v *voterAges) hasReadMajority() bool {
	readCount := 1
	for _, reader := range v.readers {
		if reader.queryAt == clock.Never {
			readCount++
		}
	}
	return 2*readCount > len(v.readers)+1
}

// recordScope identifies the voters and the incarnation for which a replica's records of renewals count.
type recordScope struct {
	voterChangeCount int
	incarnation      uint64
}

// checkRecordScope must precede each use of the records. Guard RECORD_ALL.
func (r *Replica) checkRecordScope(now clock.Instant) {
	switch scope := (recordScope{r.member.VoterChangeCount(), r.member.GetIncarnation(r.environment.Node().Name)}); {
	case scope == r.recordScope:
	case r.leadership != nil:
		r.recordScope = scope
		r.state.RecordAllSessionsAsLeader()
	default:
		r.recordScope, r.leaderAges = scope, ageReader{}
		r.state.RecordAllSessions(now)
	}
}

func (r *Replica) newVoterAges() voterAges {
	ages := voterAges{startIndex: uint64(r.member.Applied().Index)}
	for _, node := range r.member.ListVoters() {
		if node != r.environment.Node().Name && r.state.HasSharedRenewals() {
			ages.readers = append(ages.readers, ageReader{node: node, term: r.member.Term()})
		}
	}
	return ages
}

func (r *Replica) tickAges(now clock.Instant) {
	r.checkRecordScope(now)
	if r.leadership != nil {
		for i := range r.leadership.voterAges.readers {
			if reader := &r.leadership.voterAges.readers[i]; now >= reader.queryAt {
				r.sendAgeQuery(reader, now)
			}
		}
		return
	}
	reader, leader := &r.leaderAges, r.member.Leader()
	if reader.node != leader || reader.term != r.member.Term() {
		*reader = ageReader{node: leader, term: r.member.Term()}
	}
	if now >= reader.queryAt && leader != "" && leader != r.environment.Node().Name && r.state.HasSharedRenewals() {
		r.sendAgeQuery(reader, now)
	}
}

func (r *Replica) sendAgeQuery(reader *ageReader, now clock.Instant) {
	reader.queryAt = now.Add(ageRetryInterval)
	query := &peerpb.SessionAgeQuery{
		Term: reader.term, AppliedIndex: uint64(r.member.Applied().Index), BootId: r.leases.bootID, SentAt: int64(now), Cursor: reader.cursor,
	}
	if r.leadership != nil {
		query.IsFromLeader, query.AppliedIndex = true, r.leadership.voterAges.startIndex
	}
	r.environment.Send(&peerpb.Envelope{
		To: reader.node, ToRole: meridianv1.Role_ROLE_REPLICA, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_SessionAgeQuery{SessionAgeQuery: query},
	})
}

func (r *Replica) answerAgeQuery(from string, query *peerpb.SessionAgeQuery) {
	now, isLeader := r.environment.Now(), r.leadership != nil
	if query.Term != r.member.Term() || query.IsFromLeader == isLeader || uint64(r.member.Applied().Index) < query.AppliedIndex {
		return
	}
	if isLeader && !r.leadership.voterAges.hasReadMajority() {
		return // The follower's retry gets a better answer sooner than its next poll would.
	}
	r.checkRecordScope(now)
	reply := &peerpb.SessionAgeReply{Query: query, Incarnation: r.recordScope.incarnation}
	reply.Tables, reply.NextCursor = r.state.ListAges(query.Cursor, isLeader, now)
	r.environment.Send(&peerpb.Envelope{
		To: from, ToRole: meridianv1.Role_ROLE_REPLICA, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_SessionAgeReply{SessionAgeReply: reply},
	})
}

func (r *Replica) receiveAgeReply(from string, reply *peerpb.SessionAgeReply) {
	now, query := r.environment.Now(), reply.Query
	if query.GetBootId() != r.leases.bootID || reply.Incarnation != r.member.GetIncarnation(from) {
		return
	}
	if query.Term != r.member.Term() || query.IsFromLeader != (r.leadership != nil) {
		return
	}
	reader, restartAt := &r.leaderAges, now.Add(agePollInterval)
	if r.leadership == nil {
		r.state.ApplyLeaderAges(reply.Tables, clock.Instant(query.SentAt), now)
	} else {
		readers := r.leadership.voterAges.readers
		index := slices.IndexFunc(readers, func(reader ageReader) bool { return reader.node == from })
		if index < 0 {
			return
		}
		reader, restartAt = &readers[index], clock.Never
		r.state.CountVoterAges(reply.Tables, index, len(readers)+1, now)
	}
	if reader.advance(reply, restartAt) {
		r.sendAgeQuery(reader, now)
	}
}
