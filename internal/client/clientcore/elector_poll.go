package clientcore

import (
	"container/heap"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// reportDelay lets one poll report a burst of grants or releases.
	reportDelay = 20 * time.Millisecond
	// maxUploadDelay bounds the random wait before a member asks again whether the planner
	// needs its elections. Members with the same list then send it only a few times in all.
	maxUploadDelay = 100 * time.Millisecond
	// rejectedPollDelay follows a poll that was rejected after the member had joined.
	rejectedPollDelay = time.Second
)

// electorPoll is the call that repeats an elector's declaration and fetches its assignment.
type electorPoll struct {
	call
	elector    *Elector
	memberID   uint64
	digest     []byte
	assignment *meridianv1.ElectionAssignment
	// unknownDigestCount counts the latest consecutive replies with needs_elections.
	unknownDigestCount int
	hasJoined          bool
	// hasSentLeaving describes the latest transmission.
	hasSentLeaving bool
	// nextPollAt bounds the time of the poll that follows the one in flight.
	nextPollAt clock.Instant
}

func (p *electorPoll) initialize(e *Elector) {
	c := e.session.core
	p.call = call{core: c, operation: p, done: e.newHandler(e.Stop)}
	p.elector, p.memberID, p.digest = e, c.random.Uint64()|1, protocol.HashElections(e.Elections)
}

func (p *electorPoll) start() {
	request := p.buildRequest()
	request.Id, request.ElectionSet.Elections = 1, p.elector.Elections
	if err := protocol.ValidateRequest(request); err != nil {
		p.finish(wrapInvalidArgument(err))
	} else if p.core.admitCall(&p.call) {
		p.core.electors = append(p.core.electors, p.elector)
		p.core.transmit(&p.call)
	}
}

func (p *electorPoll) stop() {
	p.done = nil
	p.unschedule()
}

// Cancel stops the elector with cause. Core.CancelCalls calls it.
func (p *electorPoll) Cancel(cause error) { p.finish(cause) }

// sendWithin makes a new poll start after at most delay, or after the reply to the one in flight.
func (p *electorPoll) sendWithin(delay time.Duration) {
	p.nextPollAt = min(p.nextPollAt, p.core.now.Add(delay))
	if p.isDelayed && p.nextPollAt < p.dueAt {
		p.scheduleNext(delay)
	}
}

func (p *electorPoll) scheduleNext(delay time.Duration) {
	p.unschedule()
	p.dueAt, p.backoffStep = min(p.nextPollAt, p.core.now.Add(delay)), 0
	heap.Push(&p.core.delayed, &p.call)
}

func (p *electorPoll) buildRequest() *meridianv1.Request {
	e := p.elector
	p.nextPollAt, p.hasSentLeaving = clock.Never, e.state != electorActive
	poll := &meridianv1.ElectionSetPoll{
		MemberId: p.memberID, Label: e.session.label, Weight: e.Weight, Priority: e.Priority, InPreferredRegion: e.IsInPreferredRegion,
		ElectionsDigest: p.digest, LeaderCount: e.workCount, Leaving: p.hasSentLeaving, AssignmentVersion: p.assignment.GetVersion(),
	}
	if p.unknownDigestCount >= 2 {
		poll.Elections = e.Elections
	}
	if index, found := e.session.findAttachment(e.Namespace); found {
		poll.SessionId = e.session.attachments[index].id
	}
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Namespace: e.Namespace, Name: e.SetName, ElectionSet: poll}
}

func (p *electorPoll) handleResponse(response *meridianv1.Response) {
	e, reply := p.elector, response.ElectionSet
	switch err := GetResponseError(response); {
	case err != nil && !p.hasJoined:
		p.finish(err)
	case p.hasSentLeaving && e.workCount == 0:
		e.Stop(nil)
	case err != nil: // The elector's grants do not depend on the planner, so they continue.
		p.scheduleNext(rejectedPollDelay)
	case reply.GetNeedsElections():
		delay := time.Duration(0)
		if p.unknownDigestCount++; p.unknownDigestCount != 2 {
			delay = time.Duration(p.core.random.Int64N(int64(maxUploadDelay)))
		}
		p.scheduleNext(delay)
	default:
		p.hasJoined, p.unknownDigestCount = true, 0
		if reply.GetAssignment() != nil {
			p.assignment = reply.Assignment
		}
		p.scheduleNext(clock.FromMilliseconds(reply.GetPollAfterMs()))
		e.applyAssignment(p.assignment)
	}
}

func (*electorPoll) handleUnavailable(error) (shouldRetry bool) { return true }
