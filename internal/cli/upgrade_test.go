package cli

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func TestUpgradeFinishIsNotRejectedAfterItHasStarted(t *testing.T) {
	topology := []*meridianv1.NodeDescription{
		{Node: "replica", Group: "east", Roles: []meridianv1.Role{meridianv1.Role_ROLE_REPLICA}},
		{Node: "voter", Roles: []meridianv1.Role{meridianv1.Role_ROLE_VOTER}},
	}
	var finishCount, silentQueryCount atomic.Int32
	handle := func(request *meridianv1.Request, response *meridianv1.Response) {
		switch admin := request.Admin; {
		case admin.GetGetDirectory() != nil:
			response.Admin = newDirectoryResponse("east", nil)
			if response.Admin.Directory.Version = directory.LatestVersion - 1; silentQueryCount.Load() >= 2 {
				response.Admin.Directory.Version++
			}
		case admin.GetRequestTicket():
			response.Admin = &meridianv1.AdminResponse{Ticket: 1}
		case admin.GetFinishUpgrade() != nil:
			finishCount.Add(1)
		case admin.GetNode() == "voter" && finishCount.Load() > 0:
			silentQueryCount.Add(1)
			response.Status = meridianv1.Status_STATUS_UNAVAILABLE
		case admin != nil:
			response.Admin = &meridianv1.AdminResponse{NodeStatus: &meridianv1.NodeStatus{
				Topology: topology, LatestClusterVersion: directory.LatestVersion, DefersUpgrade: admin.Node == "replica" && finishCount.Load() == 0,
			}}
		}
	}
	output := runCommandLine(t, handle, "upgrade finish", 0)
	require.Contains(t, output, "no node can go back")
	require.Contains(t, output, "these members do not answer: voter")
}
