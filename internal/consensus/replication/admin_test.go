package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// prepareCall returns the call that a gateway sends once it has the ticket.
func (n *testNode) prepareCall(request *meridianv1.AdminRequest) *peerpb.AdminCall {
	call := &peerpb.AdminCall{Id: n.random.Uint64(), Gateway: "gateway", Request: request}
	n.member.AdmitAdminCall(call.CloneVT(), nil)
	call.Ticket = n.adminReplies[call.Id].GetTicket()
	return call
}

func (n *testNode) receiveCall(call *peerpb.AdminCall) {
	if n.member.AdmitAdminCall(call, nil) {
		n.member.HandleAdminCall(call)
	}
}

func (n *testNode) requireCallStatus(call *peerpb.AdminCall, expected meridianv1.Status) {
	n.t.Helper()
	delete(n.adminReplies, call.Id)
	n.receiveCall(call)
	n.runFor(5 * time.Second)
	response := n.adminReplies[call.Id].GetResponse()
	require.NotNil(n.t, response)
	require.Equal(n.t, expected, response.Status, response.Message)
}

func (n *testNode) executeRequest(request *meridianv1.AdminRequest) *peerpb.AdminCall {
	n.t.Helper()
	call := n.prepareCall(request)
	n.requireCallStatus(call, meridianv1.Status_STATUS_OK)
	return call
}

func newAddition(node *testNode) *meridianv1.AdminRequest {
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: node.name}}}
}

func newRemoval(node *testNode) *meridianv1.AdminRequest {
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveMember{RemoveMember: &meridianv1.RemoveMember{Node: node.name}}}
}

func newTransfer(node *testNode) *meridianv1.AdminRequest {
	transfer := &meridianv1.TransferLeadership{Node: node.name}
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_TransferLeadership{TransferLeadership: transfer}}
}

func TestDelayedMembershipCallUndoesNoLaterChange(t *testing.T) {
	_, leader, followers := startGroup(t)
	removal := leader.executeRequest(newRemoval(followers[0]))
	leader.requireCallStatus(removal, meridianv1.Status_STATUS_OK)

	addition := leader.executeRequest(newAddition(followers[0]))
	leader.requireCallStatus(removal, meridianv1.Status_STATUS_UNAVAILABLE)
	require.Len(t, leader.member.GetStatus().Voters, 3)

	leader.executeRequest(newRemoval(followers[0]))
	leader.executeRequest(newTransfer(followers[1]))
	followers[1].requireCallStatus(addition, meridianv1.Status_STATUS_UNAVAILABLE)
	require.Len(t, followers[1].member.Membership().Nodes, 2)
}

func TestAddingExistingMemberInvalidatesDelayedRemoval(t *testing.T) {
	_, leader, followers := startGroup(t)
	removal := leader.prepareCall(newRemoval(followers[0]))
	leader.executeRequest(newAddition(followers[0]))
	leader.requireCallStatus(removal, meridianv1.Status_STATUS_FAILED_PRECONDITION)
}

func TestMembershipCallSurvivesLeaderChange(t *testing.T) {
	_, leader, followers := startGroup(t)
	removal := leader.prepareCall(newRemoval(followers[0]))
	leader.executeRequest(newTransfer(followers[1]))
	followers[1].requireCallStatus(removal, meridianv1.Status_STATUS_RETRY)
	followers[1].executeRequest(removal.Request)
	require.Len(t, leader.member.Membership().Nodes, 2)
}

func TestDelayedTransferUndoesNoLaterTransfer(t *testing.T) {
	_, leader, followers := startGroup(t)
	transfer := leader.executeRequest(newTransfer(followers[0]))
	followers[0].requireCallStatus(transfer, meridianv1.Status_STATUS_OK)
	followers[0].executeRequest(newTransfer(leader))
	leader.requireCallStatus(transfer, meridianv1.Status_STATUS_UNAVAILABLE)
	require.True(t, leader.member.IsLeader())
}

func TestDelayedAttestationDoesNotCoverLaterStart(t *testing.T) {
	_, node, _ := startGroup(t)
	node.isIsolated = true
	node.restartMember()
	action := &meridianv1.AdminRequest_AttestDiskCurrent{AttestDiskCurrent: &meridianv1.AttestDiskCurrent{}}
	attestation := node.executeRequest(&meridianv1.AdminRequest{Node: node.name, Action: action})
	require.True(t, node.member.IsAttested(node.name))
	node.requireCallStatus(attestation, meridianv1.Status_STATUS_OK)

	node.restartMember()
	node.prepareCall(attestation.Request)
	node.requireCallStatus(attestation, meridianv1.Status_STATUS_FAILED_PRECONDITION)
	require.False(t, node.member.IsAttested(node.name))
}

func TestRejectedCallHasNoEffectOnceItsCauseHasEnded(t *testing.T) {
	_, leader, followers := startGroup(t)
	followers[0].isIsolated = true
	leader.runFor(2 * time.Second)
	calls := []*peerpb.AdminCall{leader.prepareCall(newRemoval(followers[1])), leader.prepareCall(newTransfer(followers[0]))}
	for _, call := range calls {
		leader.receiveCall(call)
		require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, leader.adminReplies[call.Id].Response.Status)
	}
	followers[0].isIsolated = false
	leader.runFor(2 * time.Second)
	leader.requireCallStatus(calls[0], meridianv1.Status_STATUS_RETRY)
	leader.requireCallStatus(calls[1], meridianv1.Status_STATUS_UNAVAILABLE)
	require.True(t, leader.member.IsLeader())
	require.Len(t, leader.member.Membership().Nodes, 3)
}

func TestTicketExpiresWithTimeAndWithItsTerm(t *testing.T) {
	_, leader, followers := startGroup(t)
	removal := leader.prepareCall(newRemoval(followers[0]))
	leader.runFor(ticketLifetime)
	leader.requireCallStatus(removal, meridianv1.Status_STATUS_RETRY)

	removal = leader.prepareCall(removal.Request)
	for _, handover := range [][2]*testNode{{leader, followers[1]}, {followers[1], leader}} {
		handover[0].receiveCall(handover[0].prepareCall(newTransfer(handover[1])))
		leader.runFor(2 * time.Second)
	}
	leader.requireCallStatus(removal, meridianv1.Status_STATUS_RETRY)
	require.Len(t, leader.member.Membership().Nodes, 3)
}

func TestTicketAdmitsOneProposalOfOneRequest(t *testing.T) {
	_, leader, followers := startGroup(t)
	removal := leader.prepareCall(newRemoval(followers[0]))
	other := removal.CloneVT()
	other.Request = newRemoval(followers[1])
	leader.requireCallStatus(other, meridianv1.Status_STATUS_INVALID_ARGUMENT)

	leader.receiveCall(removal)
	require.False(t, leader.member.AdmitAdminCall(removal, nil), "a copy of a proposed call could be rejected")
}

// repeatCall acts like a client that has lost the answer to call: after RETRY it takes a new ticket.
func (n *testNode) repeatCall(call *peerpb.AdminCall) {
	n.receiveCall(call)
	n.runFor(5 * time.Second)
	if n.adminReplies[call.Id].GetResponse().GetStatus() == meridianv1.Status_STATUS_RETRY {
		n.executeRequest(call.Request)
	}
}

func TestRepeatedRemovalUndoesNoLaterAddition(t *testing.T) {
	_, leader, followers := startGroup(t)
	removal := leader.executeRequest(newRemoval(followers[0]))
	leader.executeRequest(newAddition(followers[0]))
	leader.repeatCall(removal)
	require.Len(t, leader.member.Membership().Nodes, 3)
}

func TestRepeatedTransferUndoesNoLaterTransfer(t *testing.T) {
	_, leader, followers := startGroup(t)
	transfer := leader.executeRequest(newTransfer(followers[0]))
	followers[0].executeRequest(newTransfer(leader))
	leader.repeatCall(transfer)
	require.True(t, leader.member.IsLeader())
}

func TestTicketFloodNeitherFillsTheTableNorScansItForEachRequest(t *testing.T) {
	_, leader, followers := startGroup(t)
	request := newTransfer(followers[0])
	for range maxTicketsPerNode {
		leader.prepareCall(request)
	}
	leader.runFor(ticketLifetime - ticketScanInterval/4)
	require.NotZero(t, leader.prepareCall(request).Ticket)
	leader.runFor(ticketScanInterval / 2)
	leader.prepareCall(request)
	require.Equal(t, maxTicketsPerNode+2, len(leader.member.tickets))
	leader.runFor(ticketScanInterval)
	leader.prepareCall(request)
	require.Equal(t, 3, len(leader.member.tickets))
}

func TestStatusListsRemovedNodeWhileItVotes(t *testing.T) {
	_, leader, followers := startGroup(t)
	leader.member.options.MayChangeVoters = func(string) bool { return false }
	leader.executeRequest(newRemoval(followers[0]))
	require.Contains(t, leader.member.GetStatus().Voters, followers[0].name)

	leader.member.options.MayChangeVoters = nil
	leader.runFor(5 * time.Second)
	require.NotContains(t, leader.member.GetStatus().Voters, followers[0].name)
}
