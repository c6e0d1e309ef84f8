package httpapi_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (c *caller) cancelAcquisition(session string, acquireID uint64) {
	_, err := c.Cancel(c.t.Context(), &meridianv1.CancelRequest{Session: session, Lock: lockPath, AcquireId: acquireID})
	require.NoError(c.t, err)
}

func (c *caller) closeSession(session string) {
	_, err := c.CloseSession(c.t.Context(), &meridianv1.CloseSessionRequest{Session: session})
	require.NoError(c.t, err)
}

// A server cannot distinguish an Acquire that was delayed from one that is sent late.
func TestOvertakenAcquireHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.connect("worker", 0)
	for _, test := range []struct {
		method         string
		expectedCode   connect.Code
		endAcquisition func(*meridianv1.AcquireRequest)
	}{
		{"Cancel", connect.CodeAborted, func(delayed *meridianv1.AcquireRequest) { api.cancelAcquisition(delayed.Session, delayed.AcquireId) }},
		{"CloseSession", connect.CodeFailedPrecondition, func(delayed *meridianv1.AcquireRequest) { api.closeSession(delayed.Session) }},
		{"Release", connect.CodeAborted, func(delayed *meridianv1.AcquireRequest) {
			grant, err := api.Acquire(t.Context(), delayed)
			require.NoError(t, err)
			api.releaseLock(&meridianv1.ReleaseRequest{Session: delayed.Session, Lock: lockPath, Token: grant.Token})
		}},
	} {
		for gatewayIndex := range 2 {
			for _, isHeld := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/gateway=%d/held=%t", test.method, gatewayIndex, isHeld), func(t *testing.T) {
					delayed := &meridianv1.AcquireRequest{Session: api.openSession("delayed"), Lock: lockPath, WaitMs: 1, AcquireId: 7}
					defer api.closeSession(delayed.Session)
					test.endAcquisition(delayed)
					if isHeld {
						defer api.releaseLock(api.holdLock())
					}
					_, err := c.connect("worker", gatewayIndex).Acquire(t.Context(), delayed)
					require.Equal(t, isHeld, api.getState().Held)
					require.Zero(t, api.getState().WaiterCount)
					require.Equal(t, test.expectedCode, connect.CodeOf(err), err)
				})
			}
		}
	}
}

func TestCancelThatRacesWithAcquireLeavesNoGrant(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	gateways := []*caller{c.connect("worker", 0), c.connect("worker", 1).useJSON()}
	session := gateways[0].openSession("racer")
	for index := range uint64(100) {
		awaitGrant := gateways[index%2].startWait(t.Context(), session, index+1)
		gateways[index/2%2].cancelAcquisition(session, index+1)
		if _, err := awaitGrant(); err != nil {
			requireAcquisitionEnded(t, err)
		}
		require.False(t, gateways[0].getState().Held, "acquire_id %d", index+1)
	}
}

func TestCancelEndsWaitingCallWithoutAnotherNotification(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.connect("worker", 0)
	api.holdLock()
	session := api.openSession("waiter")
	awaitGrant := api.startWait(t.Context(), session, 7)
	api.waitForWaiterCount(1)
	c.connect("worker", 1).cancelAcquisition(session, 7)
	_, err := awaitGrant()
	requireAcquisitionEnded(t, err)
}

func TestQueuedAcquisitionIsNotReportedAsCanceled(t *testing.T) {
	t.Parallel()
	api := startCluster(t).connect("worker", 0)
	release, session := api.holdLock(), api.openSession("waiter")
	awaitReplaced := api.startWait(t.Context(), session, 7)
	api.waitForWaiterCount(1)
	awaitGrant := api.startWait(t.Context(), session, 7)
	_, replacedErr := awaitReplaced()

	_, err := api.Cancel(t.Context(), &meridianv1.CancelRequest{Session: session, Lock: lockPath, AdditionalLocks: []string{lockPath}, AcquireId: 7})
	requireStatus(t, err, connect.CodeInvalidArgument, meridianv1.Status_STATUS_INVALID_ARGUMENT)
	api.releaseLock(release)
	grant, err := awaitGrant()
	require.NoError(t, err)
	require.Equal(t, api.getState().Token, grant.Token)
	requireStatus(t, replacedErr, connect.CodeUnavailable, meridianv1.Status_STATUS_UNAVAILABLE)
}

func TestDelayedCopyOfAbortedAcquireHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.connect("worker", 0)
	release := api.holdLock()
	request := &meridianv1.AcquireRequest{Session: api.openSession("aborted"), Lock: lockPath, AcquireId: 1}
	_, err := api.Acquire(t.Context(), request)
	requireStatus(t, err, connect.CodeAborted, meridianv1.Status_STATUS_LOCKED)
	api.releaseLock(release)
	for _, gateway := range []*caller{api, c.connect("worker", 1).useJSON()} {
		_, err = gateway.Acquire(t.Context(), request)
		require.False(t, api.getState().Held)
		requireAcquisitionEnded(t, err)
	}
}

// An HTTP library that resends a request shows its caller only the second response.
func TestResentAcquireReportsTheGrant(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := c.connect("worker", 0), c.connect("worker", 1).useJSON()
	for _, request := range []*meridianv1.AcquireRequest{{AcquireId: 1}, {AcquireId: 1, WaitMs: 5}} {
		request.Session, request.Lock = first.openSession("resent"), lockPath
		lost, err := first.Acquire(t.Context(), request)
		require.NoError(t, err)
		grant, err := second.Acquire(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, lost.Token, grant.Token)
		first.releaseLock(&meridianv1.ReleaseRequest{Session: request.Session, Lock: lockPath, Token: lost.Token})
		require.False(t, first.getState().Held)
	}
}

func TestDelayedCopyOfProclaimHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := c.connect("worker", 0), c.connect("worker", 1).useJSON()
	grant := first.holdLock()
	proclaimValue := func(api *caller, index byte) error {
		_, err := api.Proclaim(t.Context(), &meridianv1.ProclaimRequest{
			Session: grant.Session, Lock: lockPath, Token: grant.Token, Value: []byte{index}, Sequence: uint64(index) + 1,
		})
		return err
	}
	require.NoError(t, proclaimValue(first, 0))
	require.NoError(t, proclaimValue(first, 1))
	require.NoError(t, proclaimValue(second, 1))
	err := proclaimValue(second, 0)
	require.Equal(t, []byte{1}, first.getState().Value)
	requireStatus(t, err, connect.CodeFailedPrecondition, meridianv1.Status_STATUS_FAILED_PRECONDITION)
}

// Each of these calls has the same bytes as a delayed copy of an earlier one.
func TestCallWithoutItsNumberHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, api := range []*caller{c.connect("operator", 0), c.connect("operator", 1).useJSON()} {
		requireRejection := func(err error, field string) {
			requireStatus(t, err, connect.CodeInvalidArgument, meridianv1.Status_STATUS_INVALID_ARGUMENT)
			require.ErrorContains(t, err, field+" must be set")
		}
		grant := api.holdLock()
		_, err := api.Proclaim(t.Context(), &meridianv1.ProclaimRequest{Session: grant.Session, Lock: lockPath, Token: grant.Token, Value: []byte("stale")})
		requireRejection(err, "sequence")
		require.Empty(t, api.getState().Value)

		_, err = api.ForceRelease(t.Context(), &meridianv1.ForceReleaseRequest{Lock: lockPath})
		requireRejection(err, "token")
		renewed, err := api.RenewSessions(t.Context(), &meridianv1.RenewSessionsRequest{Sessions: []string{grant.Session}})
		require.NoError(t, err)
		require.False(t, renewed.Renewals[0].Expired)

		api.releaseLock(grant)
		_, err = api.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: grant.Session, Lock: lockPath})
		requireRejection(err, "acquire_id")
		require.False(t, api.getState().Held)
	}
}
