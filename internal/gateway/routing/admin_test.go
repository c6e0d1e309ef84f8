package routing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newStatusQuery(node string) *meridianv1.Request {
	action := &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}}
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: &meridianv1.AdminRequest{Node: node, Action: action}}
}

func newDirectoryQuery(cached bool) *meridianv1.Request {
	request := newStatusQuery("")
	request.Admin.Action = &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{Cached: cached}}
	return request
}

func (f *fixture) takeAdminCalls() []*peerpb.Envelope { return takeSent[*peerpb.Envelope_AdminCall](f) }

func TestGlobalCallRotatesAndRemembersTheVoter(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(newDirectoryQuery(false))
	f.advanceClock(adminRetryInterval)
	calls := f.takeAdminCalls()
	require.Equal(t, []string{"east-2", "west-1"}, listRecipients(calls))
	require.Equal(t, calls[0].GetAdminCall().Id, calls[1].GetAdminCall().Id)

	result := &meridianv1.AdminResponse{Directory: f.buildDirectory(map[string]string{"new": "west"})}
	reply := &peerpb.AdminReply{Id: calls[0].GetAdminCall().Id, Response: &meridianv1.Response{Admin: result}}
	for range 2 {
		f.receive(&peerpb.Envelope{From: "west-1", Body: &peerpb.Envelope_AdminReply{AdminReply: reply}})
	}
	require.EqualValues(t, 1, client.requireResponse(meridianv1.Status_STATUS_OK, "").Id)

	client.send(newAcquire("new"), newDirectoryQuery(false))
	require.Len(t, f.takeBatches(), 1, "the directory in the reply is used for routing")
	require.Equal(t, []string{"west-1"}, listRecipients(f.takeAdminCalls()))
	f.advanceClock(protocol.AdminCallTimeout)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "the global leader did not answer within 8s")
}

func TestCallForNodeOrGroup(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(newStatusQuery("absent"))
	client.requireResponse(meridianv1.Status_STATUS_NOT_FOUND, `node "absent"`)
	client.send(newStatusQuery("west-1"))
	client.requireResponse(meridianv1.Status_STATUS_INVALID_ARGUMENT, "[ROLE_GATEWAY ROLE_REPLICA ROLE_VOTER]")

	f.declareLeader("east-2", 2, 0)
	groupQuery := newStatusQuery("")
	groupQuery.Admin.Group = "east"
	client.send(groupQuery, newStatusQuery("west-2"))
	require.Equal(t, []string{"east-2", "west-2"}, listRecipients(f.takeAdminCalls()))
	f.advanceClock(nodeCallTimeout)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, `node "west-2" did not answer`)
}

func TestGatewayAnswersForItself(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(newDirectoryQuery(true))
	require.Len(t, client.requireResponse(meridianv1.Status_STATUS_OK, "").Admin.Directory.Namespaces, 2)

	query := newStatusQuery("")
	query.Admin.Role = meridianv1.Role_ROLE_GATEWAY
	client.send(query)
	status := client.requireResponse(meridianv1.Status_STATUS_OK, "").Admin.NodeStatus
	require.Len(t, status.Topology, 4)
	require.Equal(t, "west-1", status.Routes[1].Leader)
	require.Empty(t, f.takeAdminCalls())

	f.receive(&peerpb.Envelope{Body: &peerpb.Envelope_AdminCall{AdminCall: &peerpb.AdminCall{Id: 9, Gateway: "west-1", Request: query.Admin}}})
	replies := takeSent[*peerpb.Envelope_AdminReply](f)
	require.Equal(t, []string{"west-1"}, listRecipients(replies))
	require.Equal(t, "east-1", replies[0].GetAdminReply().Response.Admin.NodeStatus.Node)
}

func TestActionNeedsTheTicketOfItsCaller(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	deletion := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: "east", Force: true}}}
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: deletion}
	client.send(request)
	client.requireResponse(meridianv1.Status_STATUS_INVALID_ARGUMENT, "request_ticket")
	require.Empty(t, f.takeAdminCalls())

	deletion.RequestTicket = true
	client.send(request)
	reply := &peerpb.AdminReply{Id: f.takeAdminCalls()[0].GetAdminCall().Id, Ticket: 7}
	f.receive(&peerpb.Envelope{From: "west-1", Body: &peerpb.Envelope_AdminReply{AdminReply: reply}})
	require.Empty(t, f.takeAdminCalls())

	deletion.RequestTicket, deletion.Ticket = false, client.requireResponse(meridianv1.Status_STATUS_OK, "").Admin.Ticket
	client.send(request)
	f.advanceClock(adminRetryInterval)
	calls := f.takeAdminCalls()
	require.Equal(t, []string{"west-1", "east-2"}, listRecipients(calls))
	for _, call := range calls {
		require.EqualValues(t, 7, call.GetAdminCall().Ticket)
	}
}

func TestStatusQueriesForOneReplicaShareAMessage(t *testing.T) {
	f := newFixture(t)
	owners := map[string]string{}
	for index := range protocol.MaxNamespacesPerPage {
		owners[fmt.Sprint("namespace-", index)] = "west"
	}
	f.publishOwners(owners)
	answerOnlyCall := func(message string) {
		calls := f.takeAdminCalls()
		require.Len(t, calls, 1)
		reply := &peerpb.AdminReply{Id: calls[0].GetAdminCall().Id, Response: &meridianv1.Response{Message: message}}
		f.receive(&peerpb.Envelope{From: "west-2", Body: &peerpb.Envelope_AdminReply{AdminReply: reply}})
	}
	clients := []*testClient{f.connect(), f.connect(), f.connect()}
	for _, client := range clients {
		client.send(newStatusQuery("west-2"))
	}
	answerOnlyCall("first")
	clients[0].requireResponse(meridianv1.Status_STATUS_OK, "first")
	f.advanceClock(adminRetryInterval / 2)
	answerOnlyCall("second")
	for _, client := range clients[1:] {
		client.requireResponse(meridianv1.Status_STATUS_OK, "second")
	}
}
