package routing

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// attestationProbeDuration is how long the nodes that an operator calls destroyed must
// stay silent. It lets the transport find a relay around a failed link.
const attestationProbeDuration = 2500 * time.Millisecond

// probeAttestedNodes reports whether call is an attestation that is still held back.
// Meanwhile it asks each attested node for its status, in place of every attempt.
func (a *adminRelay) probeAttestedNodes(call *adminCall) bool {
	attestation := call.message.Request.GetAttestDestroyed()
	if attestation == nil || a.router.now.Sub(call.startedAt) >= attestationProbeDuration {
		call.probeID = 0 // The call can take effect from now on, so it must not be rejected.
		return false
	}
	if call.probeID == 0 {
		call.probeID = a.router.allocateID()
	}
	for _, node := range a.router.environment.Config().Nodes {
		var role meridianv1.Role
		switch {
		case node.Region == attestation.Region:
			role = listRoles(&node)[0]
		case node.Voter && node.Name == attestation.Voter:
			role = meridianv1.Role_ROLE_VOTER
		case node.Group != "" && node.Group == attestation.Group:
			role = meridianv1.Role_ROLE_REPLICA
		default:
			continue
		}
		request := &meridianv1.AdminRequest{Node: node.Name, Role: role, Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}}}
		probe := &peerpb.AdminCall{Id: call.probeID, Gateway: call.message.Gateway, Request: request}
		a.router.environment.Send(&peerpb.Envelope{To: node.Name, ToRole: role, Body: &peerpb.Envelope_AdminCall{AdminCall: probe}})
	}
	return true
}

func describeRunningNode(node string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_FAILED_PRECONDITION, "nothing was attested: node %q is running, and answered this gateway", node)
}
