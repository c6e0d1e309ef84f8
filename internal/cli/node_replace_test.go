package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestNodeReplacePrintsCompleteInstructions(t *testing.T) {
	newStatus := func(gateway string, nodes ...string) *meridianv1.AdminResponse {
		status := &meridianv1.NodeStatus{Node: gateway}
		for _, node := range nodes {
			status.Topology = append(status.Topology, &meridianv1.NodeDescription{Node: node})
		}
		return &meridianv1.AdminResponse{NodeStatus: status}
	}
	directory := newDirectoryResponse("east", nil)
	handle := answerAdminInOrder(newStatus("old", "old", "new"), directory, &meridianv1.AdminResponse{Ticket: 1}, nil, newStatus("new", "new"), directory)

	output := runCommandLine(t, handle, "node replace old new", 0)
	require.Contains(t, output, "if the endpoints list only node old")
	require.Contains(t, output, "`meridian certs revoke --config FILE old`")
}

func TestNodeReplaceChecksItsRightBeforeTheFirstStep(t *testing.T) {
	status := &meridianv1.NodeStatus{Node: "old", Topology: []*meridianv1.NodeDescription{{Node: "old"}}}
	handle := func(request *meridianv1.Request, response *meridianv1.Response) {
		switch {
		case request.Admin.GetGetNodeStatus() != nil:
			response.Admin = &meridianv1.AdminResponse{NodeStatus: status}
		case request.Admin.GetGetDirectory() != nil:
			response.Admin = newDirectoryResponse("east", nil)
		case request.Admin != nil:
			response.Status = meridianv1.Status_STATUS_PERMISSION_DENIED
		}
	}
	require.NotContains(t, runCommandLine(t, handle, "node replace old new --timeout 2s", exitPermissionDenied), "waiting for")
}
