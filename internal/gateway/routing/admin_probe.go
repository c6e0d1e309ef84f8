package routing

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// attestationProbeDuration is how long the nodes that an operator calls destroyed must
// stay unresponsive. It lets the transport find a relay around a failed link.
const attestationProbeDuration = 2500 * time.Millisecond

// needsProbes reports whether request is irreversible, so that the gateway first asks
// the affected nodes for their status.
func needsProbes(request *meridianv1.AdminRequest) bool {
	return request.GetAttestDestroyed() != nil || request.GetDeleteNamespace() != nil && !request.GetDeleteNamespace().Force
}

// sendProbes replaces an attempt of call, unless the call may now be sent.
func (a *adminRelay) sendProbes(call *adminCall) {
	if attestation := call.message.Request.GetAttestDestroyed(); attestation != nil {
		a.probeAttestedNodes(call, attestation)
	} else {
		a.probeOwner(call, call.message.Request.GetDeleteNamespace().Name)
	}
}

func (a *adminRelay) probeAttestedNodes(call *adminCall, attestation *meridianv1.AttestDestroyed) {
	if a.router.now.Sub(call.startedAt) >= attestationProbeDuration {
		call.probeID = 0
		return
	}
	for _, node := range a.router.environment.Config().Nodes {
		switch {
		case node.Region == attestation.Region:
			a.sendProbe(call, node.Name, listRoles(&node)[0], actor.AllGroups)
		case node.Voter && node.Name == attestation.Voter:
			a.sendProbe(call, node.Name, meridianv1.Role_ROLE_VOTER, "")
		case node.HostsGroup(attestation.Group):
			a.sendProbe(call, node.Name, meridianv1.Role_ROLE_REPLICA, attestation.Group)
		}
	}
}

// probeOwner needs no answer for a namespace that is confirmed to be absent, without an owner, or already in deletion.
func (a *adminRelay) probeOwner(call *adminCall, namespace string) {
	route := a.router.routes[namespace]
	switch move := route.namespace.GetMove(); {
	case route.group != nil && (move == nil || move.DestinationGroup != ""):
		for _, node := range a.router.environment.Config().ListReplicas(route.group.name) {
			a.sendProbe(call, node, meridianv1.Role_ROLE_REPLICA, route.group.name)
		}
	case a.router.follower.IsConfirmedSince(call.startedAt):
		call.probeID = 0
	default:
		a.router.follower.RequestConfirmation()
	}
}

func (a *adminRelay) sendProbe(call *adminCall, node string, role meridianv1.Role, group string) {
	request := &meridianv1.AdminRequest{Node: node, Role: role, Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}}}
	request.NamespacePage = &meridianv1.NamespacePage{FirstName: call.request.GetDeleteNamespace().GetName(), MaxCount: 1}
	probe := &peerpb.AdminCall{Id: call.probeID, Gateway: call.message.Gateway, Request: request}
	a.router.environment.Send(&peerpb.Envelope{To: node, ToRole: role, ToGroup: group, Body: &peerpb.Envelope_AdminCall{AdminCall: probe}})
}

// handleProbeReply returns the rejection of call, or nil if the call continues.
func (a *adminRelay) handleProbeReply(call *adminCall, node string, status *meridianv1.NodeStatus) *meridianv1.Response {
	if call.message.Request.GetAttestDestroyed().GetGroup() != "" && cannotElectLeader(status) {
		return nil // Its node may have to keep running, as a voter or for another group.
	}
	deletion := call.message.Request.GetDeleteNamespace()
	if deletion == nil {
		return newFailure(meridianv1.Status_STATUS_FAILED_PRECONDITION, "nothing was attested: node %q is running, and answered this gateway", node)
	}
	for _, table := range status.GetNamespaces() {
		switch {
		case table.Name != deletion.Name || !table.Serving || status.GetConsensus().GetLeader() != node:
		case table.LockCount > 0:
			return newFailure(meridianv1.Status_STATUS_FAILED_PRECONDITION,
				"nothing was deleted: namespace %q has %d held locks or elections, and %d waiters", table.Name, table.LockCount, table.WaiterCount)
		default:
			call.probeID = 0
			a.sendCall(call)
		}
	}
	return nil
}

// cannotElectLeader reports whether a leaderless replica has no entry of its group's log, or has seen that too few others do.
func cannotElectLeader(status *meridianv1.NodeStatus) bool {
	const foundingIndex = 1 // That of a store which init has created.
	consensus := status.GetConsensus()
	return consensus != nil && consensus.Leader == "" && (consensus.LastIndex <= foundingIndex || consensus.HasLostMajority)
}

func (c *adminCall) describeTimeout() *meridianv1.Response {
	if deletion := c.message.Request.GetDeleteNamespace(); deletion != nil && c.probeID != 0 {
		return newFailure(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"nothing was deleted: namespace %q may be in use, because no serving owner answered within %s", deletion.Name, c.timeout)
	}
	if c.withheldResponse != nil {
		return newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
			"the deletion of namespace %q has started, but had no outcome within %s", c.request.GetDeleteNamespace().Name, c.timeout)
	}
	return newFailure(meridianv1.Status_STATUS_UNAVAILABLE, "%s did not answer within %s", c.target, c.timeout)
}
