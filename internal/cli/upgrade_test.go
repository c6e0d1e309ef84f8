package cli

import (
	"strings"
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

func TestRejectedUpgradeFinishSaysWhetherARollbackIsPossible(t *testing.T) {
	topology := []*meridianv1.NodeDescription{
		{Node: "east-1", Group: "east", Roles: []meridianv1.Role{meridianv1.Role_ROLE_REPLICA}},
		{Node: "east-2", Group: "east", Roles: []meridianv1.Role{meridianv1.Role_ROLE_REPLICA}},
		{Node: "voter", Roles: []meridianv1.Role{meridianv1.Role_ROLE_VOTER}},
	}
	for name, test := range map[string]struct{ defersUpgrade, hasOutdatedReplica, mayHaveNewFormat bool }{
		"the group waits":                     {defersUpgrade: true},
		"a replica runs the previous release": {hasOutdatedReplica: true},
		"an earlier run has released it":      {mayHaveNewFormat: true},
	} {
		handle := func(request *meridianv1.Request, response *meridianv1.Response) {
			switch admin := request.Admin; {
			case admin.GetGetDirectory() != nil:
				response.Admin = newDirectoryResponse("east", nil)
				response.Admin.Directory.Version = directory.LatestVersion - 1
			case admin.GetNode() == "voter":
				response.Status = meridianv1.Status_STATUS_UNAVAILABLE
			case admin != nil:
				status := &meridianv1.NodeStatus{Topology: topology, LatestClusterVersion: directory.LatestVersion, DefersUpgrade: test.defersUpgrade}
				if test.hasOutdatedReplica && admin.Node == "east-2" {
					status.LatestClusterVersion--
				}
				response.Admin = &meridianv1.AdminResponse{NodeStatus: status}
			}
		}
		output := runCommandLine(t, handle, "upgrade finish", 73)
		require.Equal(t, test.mayHaveNewFormat, strings.Contains(output, "these groups may already have the new format: east"), "%s: %s", name, output)
	}
}
