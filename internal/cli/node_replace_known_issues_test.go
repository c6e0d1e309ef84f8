package cli

import (
	"strings"
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestNodeReplaceAsksForTheStartWithoutAGlobalLeader(t *testing.T) {
	status := &meridianv1.NodeStatus{Node: "old", Topology: []*meridianv1.NodeDescription{{Node: "old"}, {Node: "new"}}}
	handle := func(request *meridianv1.Request, response *meridianv1.Response) {
		switch {
		case request.Admin.GetGetNodeStatus() != nil:
			response.Admin = &meridianv1.AdminResponse{NodeStatus: status}
		case request.Admin.GetGetDirectory().GetCached():
			response.Admin = newDirectoryResponse("east", nil)
		case request.Admin != nil:
			response.Status, response.Message = meridianv1.Status_STATUS_UNAVAILABLE, "the global leader did not answer"
		}
	}
	output := runCommandLine(t, handle, "node replace old new --timeout 2s", exitTimeout)
	failure := knownissuetest.Check(strings.Contains(output, "start node new"), "the command prints %q", output)
	knownissuetest.ExpectFailure(t, failure, "the global leader did not answer")
}
