package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// confirmDirectory answers the router's pending challenges with its own directory.
func (f *fixture) confirmDirectory() {
	for _, sent := range takeSent[*peerpb.Envelope_DirectoryQuery](f) {
		if query := sent.GetDirectoryQuery(); query.Challenge != nil {
			confirmation := new(directory.History).NewConfirmation(query, f.router.follower.Current())
			body := &peerpb.Envelope_DirectoryConfirmation{DirectoryConfirmation: confirmation}
			f.receive(&peerpb.Envelope{From: sent.To, Body: body})
		}
	}
	f.advanceClock(actor.TickInterval)
}

func TestAbsenceNeedsAConfirmationAfterTheRequest(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	first.send(newAcquire("absent"))
	f.advanceClock(actor.TickInterval)
	second.send(newAcquire("absent"))
	f.confirmDirectory()
	first.requireResponse(meridianv1.Status_STATUS_NOT_FOUND, `"absent" does not exist`)
	f.advanceClock(unroutedTimeout)
	second.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "confirm its absence")
}

func TestAppliedViewRoutesUntilTheDirectoryCatchesUp(t *testing.T) {
	f := newEmptyFixture(t)
	client := f.connect()
	f.receive(&peerpb.Envelope{Body: &peerpb.Envelope_AppliedView{AppliedView: f.buildDirectory(map[string]string{"vault": "east"})}})
	f.advanceClock(actor.TickInterval)
	client.send(newAcquire("vault"))
	require.Equal(t, []string{"east-1"}, listRecipients(f.takeBatches()))

	f.publishOwners(map[string]string{"vault": "west"})
	f.advanceClock(actor.TickInterval)
	client.send(newAcquire("vault"))
	require.Equal(t, []string{"west-1"}, listRecipients(f.takeBatches()))
}

func TestRouterWithADirectoryQueriesRemoteLeadersForANewerOne(t *testing.T) {
	f := newFixture(t)
	takeSent[*peerpb.Envelope_DirectoryQuery](f)
	f.advanceClock(leaderQueryInterval + actor.TickInterval)
	require.True(t, slices.ContainsFunc(takeSent[*peerpb.Envelope_DirectoryQuery](f), func(sent *peerpb.Envelope) bool {
		return sent.To == "west-1" && sent.ToRole == meridianv1.Role_ROLE_REPLICA
	}))
}

func TestAttestationIsRejectedWhileANodeAnswers(t *testing.T) {
	for _, attestation := range []*meridianv1.AttestDestroyed{{Region: "us-west"}, {Group: "west"}, {Voter: "west-1"}} {
		f := newFixture(t)
		client := f.connect()
		request := &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_ADMIN,
			Admin:     &meridianv1.AdminRequest{RequestTicket: true, Action: &meridianv1.AdminRequest_AttestDestroyed{AttestDestroyed: attestation}},
		}
		client.send(request)
		f.advanceClock(attestationProbeDuration - actor.TickInterval)
		probes := takeSent[*peerpb.Envelope_AdminCall](f)
		for _, probe := range probes {
			require.NotNil(t, probe.GetAdminCall().Request.GetGetNodeStatus())
			require.Contains(t, probe.To, "west")
		}
		reply := &peerpb.AdminReply{Id: probes[0].GetAdminCall().Id, Response: &meridianv1.Response{}}
		f.receive(&peerpb.Envelope{From: "west-1", Body: &peerpb.Envelope_AdminReply{AdminReply: reply}})
		client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, `"west-1" is running`)

		client.send(request)
		f.advanceClock(attestationProbeDuration + time.Second)
		calls := takeSent[*peerpb.Envelope_AdminCall](f)
		require.NotNil(t, calls[len(calls)-1].GetAdminCall().Request.GetAttestDestroyed())
	}
}

func TestSessionLossNeedsAConfirmationAfterTheRequest(t *testing.T) {
	f := newFixture(t)
	recovering := f.buildDirectory(map[string]string{"east": ""})
	recovering.Recovery = &meridianv1.Recovery{Id: 1}
	f.receive(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: recovering}})
	client := f.connect()
	for _, isConfirmed := range []bool{true, false} {
		client.send(newAcquire("east"))
		if f.advanceClock(actor.TickInterval); isConfirmed {
			f.confirmDirectory()
		}
		f.advanceClock(unroutedTimeout)
		require.Equal(t, isConfirmed, client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "has lost its sessions").SessionsLost)
	}
}

func TestDeletionWithoutForceNeedsAnOwnerWithoutLocks(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	// requestDeletion answers the first probe from node, and reports whether the deletion was sent.
	requestDeletion := func(node string, lockCount uint64) bool {
		action := &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: "west"}}
		client.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: &meridianv1.AdminRequest{RequestTicket: true, Action: action}})
		status := &meridianv1.NodeStatus{
			Consensus: &meridianv1.ConsensusStatus{Leader: "west-1"}, Namespaces: []*meridianv1.NamespaceStatus{{Name: "west", Serving: true, LockCount: lockCount}},
		}
		probe := takeSent[*peerpb.Envelope_AdminCall](f)[0].GetAdminCall()
		reply := &peerpb.AdminReply{Id: probe.Id, Response: &meridianv1.Response{Admin: &meridianv1.AdminResponse{NodeStatus: status}}}
		f.receive(&peerpb.Envelope{From: node, Body: &peerpb.Envelope_AdminReply{AdminReply: reply}})
		f.advanceClock(protocol.AdminCallTimeout)
		return slices.ContainsFunc(takeSent[*peerpb.Envelope_AdminCall](f), func(sent *peerpb.Envelope) bool { return sent.GetAdminCall().Request.GetDeleteNamespace() != nil })
	}
	require.False(t, requestDeletion("west-1", 2))
	client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "has 2 held locks")
	require.False(t, requestDeletion("west-2", 0))
	client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "may be in use")
	require.True(t, requestDeletion("west-1", 0))
}
