package rpcadapter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestOwnReportsPromptNoTransmission(t *testing.T) {
	session, p := sessionKey{id: 1, incarnation: 2}, newPoller(nil)
	for _, notificationCount := range []uint64{1, 2, 4} {
		p.reports.addNotification(session, notificationCount)
	}
	p.reports.addNotification(sessionKey{id: 7, incarnation: 2}, 3)
	// A renewal is the notification count plus 1, or 0 for an expired session.
	for renewal, expected := range []bool{true, false, false, false, true, true} {
		finished := &poll{callCounts: map[sessionKey]int{}, done: make(chan struct{}), renewals: map[sessionKey]uint64{session: uint64(renewal)}}
		close(finished.done)
		p.openPolls[pollKey{}] = finished
		w := &waiter{poller: p, request: &meridianv1.Request{SessionId: session.id, Incarnation: session.incarnation}}
		needsTransmission, err := w.waitForPoll(t.Context(), false)
		require.NoError(t, err)
		require.Equal(t, expected, needsTransmission, "renewal %d", renewal)
		require.EqualValues(t, max(renewal-1, 0), w.notificationCount, "renewal %d", renewal)
	}
}

// sentReport is a report that has reached a scriptedOwner, sentAfter the end of its call.
type sentReport struct {
	isFinal   bool
	sentAfter time.Duration
}

// scriptedOwner answers each report after roundTrip, with the next of statuses or else OK.
type scriptedOwner struct {
	localConnection
	sessions  *connection
	statuses  []meridianv1.Status
	roundTrip time.Duration
	startedAt time.Time
	reports   []sentReport
}

func (o *scriptedOwner) Send(_ context.Context, request *meridianv1.Request) error {
	response := &meridianv1.Response{Id: request.Id}
	if len(o.reports) < len(o.statuses) {
		response.Status = o.statuses[len(o.reports)]
	}
	o.reports = append(o.reports, sentReport{request.Wait, time.Since(o.startedAt)})
	time.AfterFunc(o.roundTrip, func() { o.sessions.deliverResponse(response) })
	return nil
}

// listReports returns the reports for an ended multi-lock call. prepare runs before the first.
func (o *scriptedOwner) listReports(t *testing.T, prepare func(*acquisitionTable, *meridianv1.Request)) []sentReport {
	synctest.Test(t, func(*testing.T) {
		o.sessions, o.startedAt = &connection{local: o, ids: newRequestIDAllocator(), mailboxes: map[uint64]mailbox{}}, time.Now()
		caller := &identity{sessions: o.sessions, acquisitions: newAcquisitionTable(), poller: newPoller(o.sessions)}
		request := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_ACQUIRE, SessionId: 1, AcquireId: 1, Name: "a", AdditionalNames: []string{"b"}}
		if prepare != nil {
			prepare(caller.acquisitions, request)
		}
		caller.reportAbandonment(request)
	})
	return o.reports
}

// A move rejects the repeated call as it rejects the report, so a retry of the final report could arrive first.
func TestReportThatAMoveRejectsStartsAgain(t *testing.T) {
	owner := &scriptedOwner{statuses: []meridianv1.Status{meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_RETRY}}
	require.Equal(t, []sentReport{
		{false, repetitionTimeout}, {true, 2 * repetitionTimeout}, {false, 4 * repetitionTimeout}, {true, 5 * repetitionTimeout},
	}, owner.listReports(t, nil))
}

func TestCallThatWaitsForAMoveGetsNoReport(t *testing.T) {
	require.Empty(t, new(scriptedOwner).listReports(t, func(acquisitions *acquisitionTable, request *meridianv1.Request) {
		repeated, err := acquisitions.addAcquisition(request, nil)
		require.NoError(t, err)
		time.AfterFunc(5*time.Second, func() { repeated.isQueued.Store(true) })
	}))
}

// Behind a load balancer, the call is repeated at another gateway, whose link is as slow.
func TestFinalReportWaitsForARepetitionOnASlowLink(t *testing.T) {
	owner := &scriptedOwner{roundTrip: 2 * time.Second}
	require.Equal(t, []sentReport{{false, repetitionTimeout}, {true, 2 * (repetitionTimeout + owner.roundTrip)}}, owner.listReports(t, nil))
}
