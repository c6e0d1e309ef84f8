package clusterstatus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// previousReleaseCluster rejects AttestStopped as an unknown action.
type previousReleaseCluster struct{ *fakeCluster }

func (c previousReleaseCluster) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if request.GetAttestStopped() != nil {
		return nil, clientcore.ErrInvalidArgument
	}
	return c.fakeCluster.Admin(ctx, request)
}

func TestRejectedAttestationAdvisesAnUpgrade(t *testing.T) {
	cluster := previousReleaseCluster{newFakeCluster()}
	for _, status := range cluster.statuses {
		if status.Consensus != nil {
			status.Consensus.UnverifiedNodes = []string{"a1"}
		}
	}
	require.ErrorContains(t, AttestStopped(t.Context(), cluster, []string{"a1"}), "upgrade it first")
}

// mixedReleaseCluster records the recipients of AttestStopped.
type mixedReleaseCluster struct {
	*fakeCluster
	recipients chan string
}

func (c mixedReleaseCluster) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if request.GetAttestStopped() == nil {
		return c.fakeCluster.Admin(ctx, request)
	}
	if c.statuses[nodeRole{request.Node, request.Role, request.Group}].TopologyHash == 0 {
		return nil, clientcore.ErrFailedPrecondition
	}
	c.recipients <- request.Node
	return &meridianv1.AdminResponse{}, nil
}

func TestAttestationSkipsMembersOfThePreviousRelease(t *testing.T) {
	cluster := mixedReleaseCluster{newFakeCluster(), make(chan string, 1)}
	cluster.statuses[nodeRole{"a1", roleGateway, ""}].TopologyHash = 1
	cluster.getReplica("b2").Consensus.UnverifiedNodes = []string{"b2"}
	require.ErrorIs(t, AttestStopped(t.Context(), cluster, []string{"b2"}), clientcore.ErrUnavailable)

	cluster.getReplica("b2").TopologyHash = 1
	require.NoError(t, AttestStopped(t.Context(), cluster, []string{"b2"}))
	require.Equal(t, "b2", <-cluster.recipients)
}

func TestPartlyAcceptedAttestationIsNoRejection(t *testing.T) {
	cluster := mixedReleaseCluster{newFakeCluster(), make(chan string, 1)}
	cluster.getReplica("b2").Consensus.UnverifiedNodes, cluster.getReplica("b2").TopologyHash = []string{"b2"}, 1
	err := AttestStopped(t.Context(), cluster, []string{"b2"})
	require.ErrorIs(t, err, clientcore.ErrUnavailable)
	require.NotErrorIs(t, err, clientcore.ErrFailedPrecondition)
}

func TestStatusAdvisesNoStartOfAnAwaitedNodeThatRuns(t *testing.T) {
	cluster := newFakeCluster()
	cluster.getReplica("b1").Consensus = &meridianv1.ConsensusStatus{State: "recovering", AwaitedNodes: []string{"b2"}}
	cluster.getReplica("b2").Consensus = &meridianv1.ConsensusStatus{State: "recovering", AwaitedNodes: []string{"b1"}}
	report, err := BuildReport(t.Context(), cluster)
	require.NoError(t, err)
	require.Equal(t, "recovery_blocked", report.Warnings[0].Code)
	require.Contains(t, report.Warnings[0].Action, "those nodes run")
}

func TestStatusAdvisesARestoreOnlyOfALogThatTheDirectoryDoesNotName(t *testing.T) {
	for registeredLogID, expectedAction := range map[uint64]string{0: "repeat the restore there", 7: "keep the data of b2, b3"} {
		cluster := newFakeCluster()
		cluster.directory.Recovery, cluster.directory.Groups[1].LogId = &meridianv1.Recovery{}, registeredLogID
		cluster.getReplica("b1").Consensus = &meridianv1.ConsensusStatus{State: "recovering", LastIndex: 1, AwaitedNodes: []string{"b2", "b3"}}
		for _, node := range []string{"b2", "b3"} {
			cluster.getReplica(node).LogId = 7
			cluster.getReplica(node).Consensus = &meridianv1.ConsensusStatus{State: "recovering", LastIndex: 9, AwaitedNodes: []string{"b1"}}
		}
		report, err := BuildReport(t.Context(), cluster)
		require.NoError(t, err)
		require.Contains(t, report.Warnings[0].Action, expectedAction)
	}
}

func TestHealthyReportHasAnEmptyListOfWarnings(t *testing.T) {
	report, err := BuildReport(t.Context(), newFakeCluster())
	require.NoError(t, err)
	require.Equal(t, []Warning{}, report.Warnings) // A nil slice would be null in JSON.
}
