package httpapi_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestDelayedCopyOfRejectedReleaseHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := c.connect("worker", 0), c.connect("worker", 1).useJSON()
	release := first.holdLock()
	release.Successor = "green"
	_, err := first.Release(t.Context(), release)
	requireStatus(t, err, connect.CodeFailedPrecondition, meridianv1.Status_STATUS_FAILED_PRECONDITION)

	awaitGrant := first.startWait(t.Context(), first.openSession("green"), 1)
	first.waitForWaiterCount(1)
	_, err = second.Release(t.Context(), release)
	requireStatus(t, err, connect.CodeFailedPrecondition, meridianv1.Status_STATUS_FAILED_PRECONDITION)
	require.Equal(t, release.Token, first.getState().Token)

	release.Sequence = 1
	second.releaseLock(release)
	_, err = awaitGrant()
	require.NoError(t, err)
}

// addTicket returns a copy of action with a new ticket.
func (c *caller) addTicket(action *meridianv1.AdminRequest) *meridianv1.AdminRequest {
	action = action.CloneVT()
	action.RequestTicket = true
	response, err := c.Admin(c.t.Context(), action)
	require.NoError(c.t, err)
	action.RequestTicket, action.Ticket = false, response.Ticket
	return action
}

func TestDelayedCopyOfRejectedAdminActionHasNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := c.connect("operator", 0), c.connect("operator", 1).useJSON()
	requireTicketState := func(err error, expected string) {
		rejection, ok := errors.AsType[*connect.Error](err)
		require.True(t, ok, err)
		require.Equal(t, expected, rejection.Meta().Get("Meridian-Ticket"), err)
	}
	deletion := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: "trades"}}}
	_, err := first.Admin(t.Context(), deletion)
	requireStatus(t, err, connect.CodeInvalidArgument, meridianv1.Status_STATUS_INVALID_ARGUMENT)

	deletion = first.addTicket(deletion)
	_, err = first.Admin(t.Context(), deletion)
	requireStatus(t, err, connect.CodeNotFound, meridianv1.Status_STATUS_NOT_FOUND)
	requireTicketState(err, "rejected")

	creation := first.addTicket(&meridianv1.AdminRequest{
		Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: &meridianv1.CreateNamespace{Name: "trades", Region: "east"}},
	})
	for _, api := range []*caller{second, first} {
		_, err = api.Admin(t.Context(), creation)
		require.NoError(t, err)
	}
	_, err = second.Admin(t.Context(), deletion)
	requireTicketState(err, "expired")
}
