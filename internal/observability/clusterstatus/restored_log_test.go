package clusterstatus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// restoredCluster has a gateway that keeps the previous log, while its voters run restored.
type restoredCluster struct {
	*fakeCluster
	restored *meridianv1.Directory
}

func (c restoredCluster) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if query := request.GetGetDirectory(); query != nil && !query.Cached {
		return &meridianv1.AdminResponse{Directory: c.restored}, nil
	}
	return c.fakeCluster.Admin(ctx, request)
}

func TestReportShowsTheRecoveryOfALogThatTheGatewayIgnores(t *testing.T) {
	c := restoredCluster{fakeCluster: newFakeCluster()}
	c.directory.LogId, c.restored = 1, c.directory.CloneVT()
	c.restored.LogId, c.restored.Recovery = 2, &meridianv1.Recovery{Id: 2, Groups: []*meridianv1.RecoveryGroup{{Name: "removed"}}}
	leader := c.statuses[nodeRole{"a1", roleVoter, ""}]

	leader.LogId = c.directory.LogId
	report, err := BuildReport(t.Context(), c)
	require.NoError(t, err)
	require.Empty(t, report.Warnings)

	leader.LogId = c.restored.LogId
	report, err = BuildReport(t.Context(), c)
	require.NoError(t, err)
	require.NotEmpty(t, report.Warnings)
	require.Contains(t, report.Warnings[0].Message, "it waits for a report from these groups: removed")
}
