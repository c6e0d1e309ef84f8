package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const operationPoll = meridianv1.Operation_OPERATION_POLL_ELECTION_SET

type testTerm struct {
	acquisition                   Acquisition
	finish                        func()
	isStopping                    bool
	needsPreparation, isDiscarded bool
	finishPreparation             func(isReady bool)
}

func (t *testTerm) Acquisition() *Acquisition { return &t.acquisition }
func (t *testTerm) StartWork(finish func())   { t.finish = finish }
func (t *testTerm) StopWork()                 { t.isStopping = true }

func (t *testTerm) DiscardPreparation() { t.isDiscarded = true }

func (t *testTerm) StartPreparation(finish func(isReady bool)) bool {
	t.finishPreparation = finish
	return t.needsPreparation
}

// electorHarness has an elector that leads its only election.
type electorHarness struct {
	*harness
	elector *Elector
	term    *testTerm
	done    *result
}

func newElectorHarness(t *testing.T) *electorHarness {
	h := &electorHarness{harness: newHarness(t), done: newResult()}
	h.elector = &Elector{Namespace: "orders", SetName: "books", Elections: []string{"a"}, Weight: 1, Synchronize: func(step func()) { step() }}
	h.elector.NewTerm = func(election string) Term {
		h.term = &testTerm{needsPreparation: election != "a"}
		return h.term
	}
	h.NoError(h.session.StartElector(h.elector, h.done))
	h.answerPoll(&meridianv1.ElectionAssignment{Version: 1, CampaignIndexes: []uint32{0}})
	h.answerRequest(h.expectRequest(operationAcquire), statusOK)
	h.advanceTime(reportDelay)
	return h
}

func (h *electorHarness) answerPoll(assignment *meridianv1.ElectionAssignment) {
	reply := &meridianv1.ElectionSetReply{Assignment: assignment, PollAfterMs: 1000}
	h.deliverResponse(&meridianv1.Response{Id: h.expectRequest(operationPoll).Id, ElectionSet: reply})
}

func newHandover(successor string) *meridianv1.ElectionAssignment {
	return &meridianv1.ElectionAssignment{Handovers: []*meridianv1.ElectionHandover{{Successor: successor}}}
}

func TestElectorReleasesToLatestSuccessorAfterWorkStops(t *testing.T) {
	h := newElectorHarness(t)
	h.elector.Leave()
	h.answerPoll(newHandover("frozen"))
	h.True(h.term.isStopping)
	h.answerPoll(newHandover("green"))
	h.Empty(h.takeRequests())

	h.term.finish()
	release := h.expectRequest(operationRelease)
	h.Equal("green", release.Successor)
	h.answerRequest(release, statusOK)
	h.advanceTime(reportDelay)
	h.answerPoll(nil)
	h.answerRequest(h.expectRequest(operationClose), statusOK)
	h.drainCore()
	h.NoError(h.done.err)
}

func TestStoppedElectorKeepsSessionUntilWorkStops(t *testing.T) {
	h := newElectorHarness(t)
	h.expectRequest(operationPoll)
	h.elector.Stop(nil)
	h.advanceTime(time.Second)
	h.True(h.term.isStopping)
	h.Empty(h.takeRequests())
	h.NotZero(h.term.acquisition.Deadline())

	h.term.finish()
	h.Equal(operationClose, h.takeRequests()[1].Operation)
}

func TestElectorCampaignsAgainAfterResignationDelay(t *testing.T) {
	for _, workReleases := range []bool{false, true} {
		h := newElectorHarness(t)
		h.answerPoll(nil)
		if workReleases {
			h.term.acquisition.Release("", nil)
		}
		h.term.finish()
		h.answerRequest(h.expectRequest(operationRelease), statusOK)
		h.advanceTime(reportDelay)
		h.answerPoll(nil)
		h.Empty(h.takeRequests())

		h.advanceTime(resignationDelay)
		h.answerPoll(nil)
		h.Equal("books/a", h.expectRequest(operationAcquire).Name)
	}
}

func TestClosedCoreFreesElectionsOnlyAfterWorkStops(t *testing.T) {
	h, closed := newElectorHarness(t), newResult()
	h.expectRequest(operationPoll)
	h.core.Close(closed)
	h.drainCore()
	h.True(h.term.isStopping)
	h.Empty(h.takeRequests())
	h.Equal(newResult(), closed)

	h.term.finish()
	requests := h.takeRequests()
	h.Len(requests, 2)
	h.Equal(operationClose, requests[1].Operation)
	h.answerRequest(requests[1], statusOK)
	h.drainCore()
	h.NoError(closed.err)
	h.ErrorIs(h.done.err, ErrClosed)
}

func TestAbortedCoreLeavesRunningElectionsToExpire(t *testing.T) {
	h := newElectorHarness(t)
	h.expectRequest(operationPoll)
	h.core.Close(newResult())
	h.core.Abort()
	h.Zero(h.term.acquisition.Deadline())
	h.term.finish()
	h.Empty(h.takeRequests())
	h.drainCore()
	h.ErrorIs(h.done.err, ErrClosed)
}

func newCampaigns(indexes ...uint32) *meridianv1.ElectionAssignment {
	return &meridianv1.ElectionAssignment{CampaignIndexes: indexes}
}

func TestElectorQueuesForAnAddedElectionOnlyOncePrepared(t *testing.T) {
	h, declared := newElectorHarness(t), newResult()
	leading, superseded := h.term, h.expectRequest(operationPoll)
	h.NoError(h.elector.SetElections([]string{"a", "0"}, declared))
	h.deliverResponse(&meridianv1.Response{Id: superseded.Id, ElectionSet: &meridianv1.ElectionSetReply{Assignment: newCampaigns(0)}})
	h.Same(leading, h.term, "the indexes of that reply refer to the previous list")
	h.answerPoll(newCampaigns(0, 1))
	h.Empty(h.takeRequests())
	h.NoError(declared.err)

	h.term.finishPreparation(true)
	h.Equal("books/0", h.expectRequest(operationAcquire).Name)
	h.False(leading.isStopping)
	h.NoError(h.elector.SetElections(nil, nil))
	h.False(leading.isStopping || h.term.isDiscarded, "the planner may still reject the list")
	h.answerPoll(nil)
	h.True(leading.isStopping && h.term.isDiscarded)
}

func TestElectorReportsAFailedPreparation(t *testing.T) {
	h := newElectorHarness(t)
	h.answerPoll(nil)
	h.NoError(h.elector.SetElections([]string{"a", "b"}, nil))
	h.answerPoll(newCampaigns(0, 1))
	h.term.finishPreparation(false)
	h.advanceTime(reportDelay)
	poll := h.expectRequest(operationPoll)
	h.Equal([]uint32{1}, poll.ElectionSet.DeclinedIndexes)
}

func TestElectorStopsOnPermanentErrors(t *testing.T) {
	for status, isPermanent := range map[meridianv1.Status]bool{
		meridianv1.Status_STATUS_PERMISSION_DENIED: true, meridianv1.Status_STATUS_NOT_FOUND: true, meridianv1.Status_STATUS_FAILED_PRECONDITION: false,
	} {
		h := newElectorHarness(t)
		h.answerRequest(h.expectRequest(operationPoll), status)
		h.Equal(isPermanent, h.term.isStopping, status)
	}
}

// serveUntilRelease answers polls and renewals until the elector sends a release.
func (h *electorHarness) serveUntilRelease() {
	for range 1000 {
		h.advanceTime(100 * time.Millisecond)
		requests := append(h.takeRequests(), h.renewals...)
		h.renewals = nil
		for _, request := range requests {
			if request.Operation == operationRelease {
				return
			}
			h.deliverResponse(&meridianv1.Response{Id: request.Id, ValidityMs: 60_000, Renewals: []uint64{1}, ElectionSet: &meridianv1.ElectionSetReply{PollAfterMs: 1000}})
		}
	}
	h.Fail("expected a release")
}

func TestRevokedGrantIsReleasedAtItsLastDeadline(t *testing.T) {
	h := newElectorHarness(t)
	grant := &h.term.acquisition
	deadline := grant.Deadline()
	h.answerPoll(&meridianv1.ElectionAssignment{RevokedTokens: []int64{grant.Token()}})
	h.Zero(grant.Deadline())
	h.serveUntilRelease()
	h.GreaterOrEqual(h.core.Now(), deadline)
	h.LessOrEqual(h.core.Now().Sub(deadline), 200*time.Millisecond)
	h.False(grant.namespaceSession.isEnded, "the session's other grants must continue")
}

func TestShutdownWaitsForTheDeadlineOfARevokedGrant(t *testing.T) {
	h := newElectorHarness(t)
	h.answerPoll(&meridianv1.ElectionAssignment{RevokedTokens: []int64{h.term.acquisition.Token()}})
	h.term.finish()
	h.core.Close(newResult())
	h.advanceTime(time.Second)
	h.Empty(h.takeRequests())

	h.core.Abort()
	h.drainCore()
	h.drainCore()
	h.ErrorIs(h.done.err, ErrClosed)
	h.Empty(h.takeRequests())
}

func TestAbandonedElectorLeavesItsSessionToExpire(t *testing.T) {
	h := newElectorHarness(t)
	h.expectRequest(operationPoll)
	h.elector.Abandon()
	h.advanceTime(time.Second)
	h.ErrorIs(h.done.err, ErrShutdownTimeout)
	h.ErrorContains(h.done.err, `["a"]`)
	for h.term.acquisition.Deadline() != 0 {
		h.advanceTime(time.Second)
	}
	h.Empty(h.takeRequests())
}

func TestAbandonedElectorSendsNoProclamation(t *testing.T) {
	h, proclaimed := newElectorHarness(t), newResult()
	h.expectRequest(operationPoll)
	h.elector.Abandon()
	h.term.acquisition.Proclaim(&Proclamation{}, proclaimed)
	h.drainCore()
	h.Empty(h.takeRequests())
	h.ErrorIs(proclaimed.err, ErrLockLost)
}
