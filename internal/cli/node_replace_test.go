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
	handle := answerAdminInOrder(newStatus("old", "old", "new"), directory, nil, newStatus("new", "new"), directory)

	output := runCommandLine(t, handle, "node replace old new", 0)
	require.Contains(t, output, "if the endpoints list only node old")
	require.Contains(t, output, "`meridian certs revoke --config FILE old`")
}
