package global

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func buildFailoverRequest(regions ...string) *meridianv1.AdminRequest {
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_SetFailoverRegions{
		SetFailoverRegions: &meridianv1.SetFailoverRegions{Name: "a", FailoverRegions: regions},
	}}
}

func TestNamespaceReportsLeaveProposalsForAdminCalls(t *testing.T) {
	c := startCluster(t)
	for index := range maxRecentProposals {
		c.findLeader().voter.leader.proposedAt[fmt.Sprint("report ", index)] = clock.Never // The reports keep coming.
	}
	c.requireAdminSuccess(buildFailoverRequest("b"))
}

func TestRepeatedFailoverRegionIsRejected(t *testing.T) {
	response := startCluster(t).callAdmin(buildFailoverRequest("b", "c", "b"))
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, response.Status)
	require.Contains(t, response.Message, `lists "b" twice`)
}
