package replication

// A gateway repeats an admin call, and the network may delay a copy without
// bound. So each call that concerns consensus is bound to the state in which it
// was first received: see AdminCall.precondition.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// getPrecondition returns the value that a call for request needs now in order
// to take effect, or 0 if request does not concern consensus.
func (m *Member) getPrecondition(request *meridianv1.AdminRequest) uint64 {
	switch request.GetAction().(type) {
	case *meridianv1.AdminRequest_AddMember, *meridianv1.AdminRequest_RemoveMember:
		return m.Membership().NodesVersion + 1
	case *meridianv1.AdminRequest_TransferLeadership:
		return m.Term() + 1
	case *meridianv1.AdminRequest_AttestDiskCurrent:
		return m.recovery.StartID() | 1
	default:
		return 0
	}
}

func (m *Member) isStale(call *peerpb.AdminCall) bool {
	return call.Precondition != m.getPrecondition(call.Request)
}
