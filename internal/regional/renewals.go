package regional

// A leader serves renewals in rounds, one at a time: it shares them with the followers, waits for a majority, and answers them.
// Overload lengthens each of those steps. So neither a round's size nor the time for its answers is fixed, or
// the rate of renewals would fall below what the sessions need (journal/renewals-in-overload.md).

import (
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// renewalState is for one term.
type renewalState struct {
	waiting flowcontrol.RenewalQueue
	// round has the unanswered batches of the round that began at sharedAt.
	round    []*peerpb.Batch
	sharedAt clock.Instant
	// roundID follows the clock, because a leader whose disk was rolled back can repeat its term.
	roundID uint64
	// attachments has their segments, until the confirmation ends.
	attachments [][]byte
}

// shareRenewals starts a round, unless one is in progress. The heartbeats carry its
// renewals, so the majority that confirms them has recorded them.
func (r *Replica) shareRenewals() {
	leader, state := r.leadership, &r.leadership.renewals
	if len(state.round) > 0 || state.waiting.IsEmpty() {
		return
	}
	state.sharedAt = r.environment.Now()
	state.round, state.roundID = state.waiting.TakeRound(state.sharedAt), max(uint64(state.sharedAt), state.roundID+1)
	isFull := !state.waiting.IsEmpty()
	for _, batch := range state.round {
		state.attachments = append(state.attachments, batch.Segments)
	}
	r.member.ReadIndex(func(confirmed bool) {
		switch state.attachments = nil; {
		case r.leadership != leader:
		case confirmed:
			r.answerRenewals(state.sharedAt, isFull)
		default: // A leader that cannot reach a quorum is soon deposed.
			state.waiting.ReturnRound(state.round, state.sharedAt)
			state.round = nil
		}
	})
	renewalAttachments{r}.ReceiveAttachments(state.attachments) // The leader is part of the majority.
}

// answerRenewals answers the confirmed round for as long as it has waited since pausedAt, and schedules another slice
// for the rest. Renewals thus get up to half of the leader's time, however long its other work takes.
func (r *Replica) answerRenewals(pausedAt clock.Instant, isFull bool) {
	state := &r.leadership.renewals
	duration := max(r.environment.Now().Sub(pausedAt), maxReadSlice)
	state.round = r.answerSlice(state.round, state.sharedAt, duration, peerpb.Lane_LANE_CONTROL)
	if now := r.environment.Now(); len(state.round) > 0 {
		r.scheduleSlice(func() { r.answerRenewals(now, isFull) })
	} else if isFull {
		r.shareRenewals() // A backlog does not wait for the next tick.
	}
}

// renewalAttachments implements replication.Attachments.
type renewalAttachments struct{ *Replica }

func (r renewalAttachments) ListAttachments() (id uint64, attachments [][]byte) {
	if r.leadership == nil {
		return 0, nil
	}
	if r.state.Version() >= lockstate.AttachmentIDVersion { // Guard ATTACHMENT_ID_VERSION
		id = r.leadership.renewals.roundID
	}
	return id, r.leadership.renewals.attachments
}

func (r renewalAttachments) ReceiveAttachments(attachments [][]byte) {
	for _, segments := range attachments {
		r.state.RecordRenewals(segments, r.environment.Now())
	}
}
