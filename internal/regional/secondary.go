package regional

// This file carries the streams of lockstate's copies between an owner and its secondaries, and reports on them
// to the global leader. A log that is not registered may reuse the indexes of a lost one, so it takes no part.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// The time between two runs of changes is what the first takes at copyByteTime, from minCopyInterval up to one tick.
	// A record that changes all the time is thus sent less often under load.
	minCopyInterval = time.Millisecond
	copyByteTime    = 125 * time.Nanosecond
	// secondaryTimeout outlasts a stall of 2 s, a probe and two round trips.
	secondaryTimeout = 3 * time.Second
	// maxLeaseSilence is how recently a quorum must have answered an owner that blames its secondary.
	maxLeaseSilence   = time.Second
	maxCopyReplySlice = 5 * time.Millisecond
)

// copyState is a leader's side of its streams and of its copies.
type copyState struct {
	links                   []*copyLink
	nextRunTime, reportedAt clock.Instant
	// replies have arrived, and await handleCopyReplies.
	replies []*peerpb.CopyReply
	// connectedAt is the last time at which the lease's acceptors had been silent.
	connectedAt clock.Instant
}

// mayCopy is guard COPY_REGISTERED.
func (r *Replica) mayCopy() bool {
	return r.leadership != nil && r.isRegistered() && r.hasRecordedVoters
}

func (r *Replica) sendCopyChunk(node, group string, chunk *peerpb.CopyChunk) {
	lane := peerpb.Lane_LANE_DATA
	if chunk.BaseIndex == 0 {
		lane = peerpb.Lane_LANE_BULK
	}
	r.outbox.sendEnvelope(&peerpb.Envelope{
		To: node, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: group, Lane: lane, Body: &peerpb.Envelope_CopyChunk{CopyChunk: chunk},
	})
}

func (r *Replica) receiveCopyChunk(envelope *peerpb.Envelope, chunk *peerpb.CopyChunk) {
	switch leader := r.member.Leader(); {
	case r.leadership != nil:
		if r.mayCopy() && r.supportsFastLease() && r.leadership.pendingSize < flowcontrol.LocalQueueLimit {
			r.queueCommand(&statepb.Command{Kind: &statepb.Command_CopyChunk{CopyChunk: chunk}})
		}
	case leader != "" && actor.GetSenderGroup(r.environment.Config(), envelope) != r.group: // A chunk is forwarded only once.
		r.sendCopyChunk(leader, r.group, chunk)
	}
}

func (r *Replica) receiveCopyReply(envelope *peerpb.Envelope, reply *peerpb.CopyReply) {
	if !r.mayCopy() {
		return
	}
	copies := &r.leadership.copies
	copies.ensureLink(actor.GetSenderGroup(r.environment.Config(), envelope)).recordReply(envelope.From, reply, r.environment.Now())
	copies.replies = append(copies.replies, reply)
}

// handleCopyReplies takes the received replies for maxCopyReplySlice, and leaves the others to the next pass. Those
// of a stalled link arrive together, and release seconds of responses.
func (r *Replica) handleCopyReplies() {
	copies := &r.leadership.copies
	if len(copies.replies) == 0 || !r.mayCopy() {
		copies.replies = nil
		return
	}
	context := r.refreshContext()
	for isDue := true; isDue; isDue = len(copies.replies) > 0 && r.environment.Now().Sub(context.Now) < maxCopyReplySlice {
		r.state.ReceiveCopyReply(context, copyHost{r}, copies.replies[0])
		copies.replies[0], copies.replies = nil, copies.replies[1:]
	}
	r.sendChunkLists()
	if r.outbox.flush(peerpb.Lane_LANE_DATA); len(copies.replies) > 0 {
		r.environment.ScheduleFlush(0)
	}
}

// flushCopies sends new changes, or schedules a flush for them.
func (r *Replica) flushCopies() {
	if !r.state.HasCopyWork() {
		return
	}
	if delay := r.leadership.copies.nextRunTime.Sub(r.environment.Now()); delay > 0 {
		r.environment.ScheduleFlush(delay)
	} else {
		r.advanceCopies()
	}
}

func (r *Replica) advanceCopies() {
	context := r.refreshContext()
	if size := r.state.AdvanceCopies(context, copyHost{r}); size > 0 {
		r.leadership.copies.nextRunTime = context.Now.Add(min(max(time.Duration(size)*copyByteTime, minCopyInterval), actor.TickInterval))
	}
	r.sendChunkLists()
	r.outbox.flush(peerpb.Lane_LANE_DATA)
}

func (r *Replica) tickCopies(now clock.Instant) {
	r.state.ScanCopies()
	r.advanceCopies()
	copies := &r.leadership.copies
	if now.Sub(r.getLeaseAnswerTime(meridianv1.Policy_POLICY_FAST)) > maxLeaseSilence {
		copies.connectedAt = now
	}
	if now.Sub(copies.reportedAt) < reportInterval || !r.mayCopy() {
		return
	}
	copies.reportedAt = now
	if command := r.state.BuildAcknowledgementCommand(); command != nil {
		r.queueCommand(command)
	}
	for _, report := range r.state.ListCopyReports() {
		r.outbox.runAfterCommit(func() { r.sendToGlobalLeader(report) })
	}
	// An owner that is itself cut off must not end the copy that its takeover needs. Guard STALL_NEEDS_LEASE.
	if now.Sub(copies.connectedAt) < maxLeaseSilence {
		return
	}
	for _, namespace := range r.state.ListStalledCopies(now.Add(-secondaryTimeout)) {
		report := r.newNamespaceReport(peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_SECONDARY_STALLED, namespace)
		report.SecondaryId = namespace.Secondary.Id
		r.sendToGlobalLeader(report)
	}
}
