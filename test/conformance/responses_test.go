package conformance_test

import (
	"math"
	"strings"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// unexecutedStatuses reject a cleanup for a cause that may pass while its session lives.
var unexecutedStatuses = []meridianv1.Status{
	meridianv1.Status_STATUS_NOT_FOUND, meridianv1.Status_STATUS_PERMISSION_DENIED, meridianv1.Status_STATUS_INVALID_ARGUMENT,
}

// Two acquisitions attach one session. A former owner answers the first only after
// the current owner has granted the second.
func checkEarlierIncarnationIsIgnored(f *fixture) {
	const earlierIncarnation = 1
	gateway := f.startInterceptor()
	f.releaseAsCompetitor(f.acquireAsCompetitor()) // Later incarnations exceed earlierIncarnation.
	for _, response := range []*meridianv1.Response{
		{Incarnation: earlierIncarnation, Token: math.MaxInt64, ValidityMs: math.MaxUint32},
		{Incarnation: earlierIncarnation, Status: meridianv1.Status_STATUS_LOCKED},
		{Status: meridianv1.Status_STATUS_SESSION_EXPIRED},
	} {
		session := f.createSession(longTTL, "")
		request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_ACQUIRE)
		first := session.callMethod(command.TryAcquire, f.path)
		request.waitForArrival()
		second := session.callMethod(command.TryAcquire, f.otherPath).requireSuccess()
		request.sendResponse(response)
		require.Equal(f.t, first.requireToken(), f.readState().Token, response.Status)
		require.Positive(f.t, second.getRemaining(), response.Status)
		session.callMethod(command.CloseSession).requireSuccess()
	}
}

// Another grant keeps the session alive, so only a second RELEASE can free the lock.
func checkRejectedReleaseIsRetried(f *fixture) {
	gateway := f.startInterceptor()
	session := f.createSession(longTTL, "")
	other := session.callMethod(command.Acquire, f.otherPath).requireSuccess()
	for _, status := range unexecutedStatuses {
		grant := session.callMethod(command.Acquire, f.path).requireSuccess()
		request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_RELEASE)
		release := grant.callMethod(command.Release)
		request.sendResponse(&meridianv1.Response{Status: status})
		release.requireError(strings.TrimPrefix(status.String(), "STATUS_"))
		f.releaseAsCompetitor(f.acquireAsCompetitor())
		require.Positive(f.t, other.getRemaining(), status)
	}
}

func checkRejectedCancelIsRetried(f *fixture) {
	gateway := f.startInterceptor()
	session := f.createSession(longTTL, "")
	other := session.callMethod(command.Acquire, f.otherPath).requireSuccess()
	for _, status := range unexecutedStatuses {
		holder, acquisition := f.queueBehindCompetitor(session)
		request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_CANCEL)
		acquisition.callMethod(command.Cancel)
		acquisition.requireError("CANCELED")
		request.sendResponse(&meridianv1.Response{Status: status})
		f.releaseAsCompetitor(holder)
		f.releaseAsCompetitor(f.acquireAsCompetitor())
		require.Positive(f.t, other.getRemaining(), status)
	}
}

// A gateway can deliver one transmission twice. After these statuses the other copy
// may hold the lock, even if the client sent the ACQUIRE only once.
func checkIndefiniteRejectionIsCanceled(f *fixture) {
	gateway := f.startInterceptor()
	session := f.createSession(longTTL, "")
	for _, status := range []meridianv1.Status{meridianv1.Status_STATUS_INVALID_ARGUMENT, meridianv1.Status_STATUS_UNAVAILABLE} {
		request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_ACQUIRE)
		cancellation := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_CANCEL)
		acquisition := session.callMethod(command.TryAcquire, f.path)
		request.sendResponse(&meridianv1.Response{Status: status})
		acquisition.requireError(strings.TrimPrefix(status.String(), "STATUS_"))
		cancellation.waitForArrival()
	}
}

// A higher incarnation proves that the namespace session has ended, whatever the status.
func checkLaterIncarnationEndsGrants(f *fixture) {
	gateway := f.startInterceptor()
	for _, status := range []meridianv1.Status{meridianv1.Status_STATUS_LOCKED, meridianv1.Status_STATUS_FAILED_PRECONDITION} {
		session := f.createSession(longTTL, "")
		grant := session.callMethod(command.TryAcquire, f.otherPath+status.String()).requireSuccess()
		request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_ACQUIRE)
		restarted := session.callMethod(command.TryAcquire, f.path+status.String())
		request.sendResponse(&meridianv1.Response{Status: status, Incarnation: math.MaxInt64})
		restarted.requireSuccess()
		require.Zero(f.t, grant.getRemaining(), status)
	}
}

func checkUnansweredRequestIsSentAgain(f *fixture) {
	request := f.startInterceptor().interceptNextRequest(meridianv1.Operation_OPERATION_GET)
	f.sendQuery(command.Get, f.path).requireSuccess()
	request.waitForArrival()
}

// Each namespace session expires before the response timeout, and the gateway still answers pings.
func checkRepeatedExpiryIsReported(f *fixture) {
	f.startInterceptor().dropsAcquires.Store(true)
	f.createSession(shortTTL, "").callMethod(command.TryAcquire, f.path).requireError("UNAVAILABLE")
}

// A restore has discarded the namespace's table. Each of these would outlast a plain UNAVAILABLE.
func checkLostSessionsEndCalls(f *fixture) {
	gateway := f.startInterceptor()
	lossResponse := &meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE, SessionsLost: true}
	grant := f.createSession(longTTL, "").callMethod(command.Acquire, f.otherPath).requireSuccess()
	gateway.interceptNextRequest(meridianv1.Operation_OPERATION_RENEW).sendResponse(lossResponse)
	grant.callMethod(command.WaitForEnd).requireError("LOCK_LOST")

	_, acquisition := f.queueBehindCompetitor(f.createSession(longTTL, ""))
	request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_ACQUIRE)
	gateway.interceptNextRequest(meridianv1.Operation_OPERATION_RENEW).sendResponse(lossResponse)
	request.sendResponse(lossResponse)
	acquisition.requireError("UNAVAILABLE")
}
