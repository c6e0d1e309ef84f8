package clientcore

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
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
	// acceptedElections is the last list that the planner has accepted. It replaces a rejected one.
	acceptedElections []string
	acceptedDigest    []byte
	// unknownDigestCount counts the latest consecutive replies with needs_elections.
	unknownDigestCount int
	hasJoined          bool
	// declared waits for the planner's answer to the current list.
	declared Handler
	// hasSentLeaving describes the latest transmission.
	hasSentLeaving bool
	// nextPollAt bounds the time of the poll that follows the one in flight.
	nextPollAt clock.Instant
}

func (p *electorPoll) initialize(e *Elector) {
	c := e.session.core
	p.call = call{core: c, operation: p, done: e.newHandler(e.Stop)}
	p.elector, p.memberID = e, c.random.Uint64()>>1
}

// declareElections takes a sorted list, and polls at once.
func (p *electorPoll) declareElections(elections []string, done Handler) error {
	request, digest := p.buildDeclaration(), protocol.HashElections(elections)
	request.Id, request.ElectionSet.MemberId, request.ElectionSet.Elections, request.ElectionSet.ElectionsDigest = 1, 1, elections, digest
	if err := protocol.ValidateRequest(request); err != nil {
		return wrapInvalidArgument(err)
	}
	p.replaceList(elections, digest)
	p.declared = joinHandlers(p.declared, done)
	p.core.transmit(&p.call) // This supersedes a poll whose reply would have indexes of the previous list.
	return nil
}

func (p *electorPoll) replaceList(elections []string, digest []byte) {
	if !bytes.Equal(digest, p.digest) {
		p.elector.Elections, p.digest, p.assignment, p.unknownDigestCount = elections, digest, nil, 0
		p.memberID++
	}
}

func (p *electorPoll) reportDeclaration(err error) {
	p.core.QueueCompletion(p.declared, err)
	p.declared = nil
}

func (p *electorPoll) stop() {
	p.done = nil
	p.unschedule()
	p.reportDeclaration(cmp.Or(p.elector.err, ErrClosed))
}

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

func (p *electorPoll) buildDeclaration() *meridianv1.Request {
	e := p.elector
	poll := &meridianv1.ElectionSetPoll{
		MemberId: p.memberID, Label: e.session.label, Weight: e.Weight, Priority: e.Priority, InPreferredRegion: e.IsInPreferredRegion,
		ElectionsDigest: p.digest, LeaderCount: e.workCount, Leaving: e.state != electorActive, AssignmentVersion: p.assignment.GetVersion(),
	}
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Namespace: e.Namespace, Name: e.SetName, ElectionSet: poll}
}

func (p *electorPoll) buildRequest() *meridianv1.Request {
	e, request := p.elector, p.buildDeclaration()
	poll := request.ElectionSet
	if p.unknownDigestCount >= 2 {
		poll.Elections = e.Elections
	}
	if index, found := e.session.findNamespaceSession(e.Namespace); found {
		poll.SessionId = e.session.namespaceSessions[index].id
	}
	poll.DeclinedIndexes = e.listDeclinedIndexes()
	p.nextPollAt, p.hasSentLeaving = clock.Never, poll.Leaving
	return request
}

func (p *electorPoll) handleResponse(response *meridianv1.Response) {
	e, reply, err := p.elector, response.ElectionSet, GetResponseError(response)
	switch {
	case isForeignSession(response): // The namespace session ends at its next renewal.
		p.scheduleNext(rejectedPollDelay)
	case err != nil && (!p.hasJoined || !errors.Is(err, ErrFailedPrecondition)):
		p.completeCall(err)
	case p.hasSentLeaving && e.workCount == 0:
		e.Stop(nil)
	case err != nil && !bytes.Equal(p.digest, p.acceptedDigest):
		p.reportDeclaration(err)
		p.replaceList(p.acceptedElections, p.acceptedDigest)
		p.scheduleNext(0)
	case err != nil: // The planner is at a limit. The elector's grants do not depend on it, so they continue.
		p.reportDeclaration(err)
		p.scheduleNext(rejectedPollDelay)
	case reply.GetNeedsElections():
		delay := time.Duration(0)
		if p.unknownDigestCount++; p.unknownDigestCount != 2 {
			delay = time.Duration(p.core.random.Int64N(int64(maxUploadDelay)))
		}
		p.scheduleNext(delay)
	default:
		p.applyReply(reply)
	}
}

func (p *electorPoll) applyReply(reply *meridianv1.ElectionSetReply) {
	e := p.elector
	p.hasJoined, p.unknownDigestCount = true, 0
	if !bytes.Equal(p.digest, p.acceptedDigest) {
		p.acceptedElections, p.acceptedDigest = e.Elections, p.digest
		e.stopUnlistedCampaigns()
	}
	p.reportDeclaration(nil)
	p.assignment = cmp.Or(reply.GetAssignment(), p.assignment)
	p.scheduleNext(clock.FromMilliseconds(reply.GetPollAfterMs()))
	if p.assignment != nil { // A new list has none until the planner's next pass, and its campaigns continue.
		e.session.mayReduceTTL = e.session.mayReduceTTL || len(p.assignment.CampaignIndexes) == 0
		e.applyAssignment(p.assignment)
	}
}

func (*electorPoll) handleUnavailable(error) (shouldRetry bool) { return true }
