package clientcore

import (
	"testing"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const operationPoll = meridianv1.Operation_OPERATION_POLL_ELECTION_SET

type testTerm struct {
	acquisition Acquisition
	finish      func()
	isStopping  bool
}

func (t *testTerm) Acquisition() *Acquisition { return &t.acquisition }
func (t *testTerm) StartWork(finish func())   { t.finish = finish }
func (t *testTerm) StopWork()                 { t.isStopping = true }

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
	h.elector.NewTerm = func(string) Term {
		h.term = &testTerm{}
		return h.term
	}
	h.session.StartElector(h.elector, h.done)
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
	h := newElectorHarness(t)
	h.answerPoll(nil)
	h.term.finish()
	h.answerRequest(h.expectRequest(operationRelease), statusOK)
	h.advanceTime(reportDelay)
	h.answerPoll(nil)
	h.Empty(h.takeRequests())

	h.advanceTime(resignationDelay)
	h.answerPoll(nil)
	h.Equal("books/a", h.expectRequest(operationAcquire).Name)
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
