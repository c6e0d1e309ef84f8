package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestDeletionWithoutForceIsAnsweredWithItsOutcome(t *testing.T) {
	const ticket = 7
	abort := &meridianv1.MoveAbort{MoveId: 5, Cause: meridianv1.AbortCause_ABORT_CAUSE_NAMESPACE_IN_USE}
	for name, test := range map[string]struct {
		outcome *meridianv1.Namespace
		status  meridianv1.Status
		message string
	}{
		"completed": {&meridianv1.Namespace{Deleted: true}, meridianv1.Status_STATUS_OK, ""},
		"aborted":   {&meridianv1.Namespace{Group: "west", LastAbort: abort}, meridianv1.Status_STATUS_FAILED_PRECONDITION, "nothing was deleted"},
		"canceled":  {&meridianv1.Namespace{Group: "east"}, meridianv1.Status_STATUS_FAILED_PRECONDITION, "still exists"},
		"forced":    {&meridianv1.Namespace{Group: "west", Move: &meridianv1.Move{Id: 6}}, meridianv1.Status_STATUS_UNAVAILABLE, "had no outcome"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			buildDirectory := func(namespace *meridianv1.Namespace) *meridianv1.Directory {
				result := f.buildDirectory(nil)
				namespace.Name, result.Namespaces = "west", []*meridianv1.Namespace{namespace}
				return result
			}
			client := f.connect()
			action := &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: "west"}}
			client.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: &meridianv1.AdminRequest{Ticket: ticket, Action: action}})
			callID := f.takeAdminCalls()[0].GetAdminCall().Id
			started := buildDirectory(&meridianv1.Namespace{Group: "west", Move: &meridianv1.Move{Id: 5, RequiresNoLocks: true}})
			// The second response is to a copy of the call, whose ticket is used up.
			for _, response := range []*meridianv1.Response{{Admin: &meridianv1.AdminResponse{Directory: started}}, {Status: meridianv1.Status_STATUS_RETRY}} {
				f.receive(&peerpb.Envelope{From: "west-1", Body: &peerpb.Envelope_AdminReply{AdminReply: &peerpb.AdminReply{Id: callID, Response: response}}})
			}
			f.advanceClock(protocol.AdminCallTimeout - actor.TickInterval)
			require.Empty(t, f.takeAdminCalls())

			f.receive(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: buildDirectory(test.outcome)}})
			f.advanceClock(actor.TickInterval)
			response := client.requireResponse(test.status, test.message)
			require.Equal(t, test.status == meridianv1.Status_STATUS_FAILED_PRECONDITION, response.Admin.GetTicket() == ticket, "a rejection is final")
		})
	}
}
