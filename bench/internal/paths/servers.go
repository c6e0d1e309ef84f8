package paths

import (
	"context"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func (s *suite) listReplicas() []devcluster.NodeInfo {
	return slices.DeleteFunc(s.cluster.ListNodes(), func(node devcluster.NodeInfo) bool { return node.Group != localRegion })
}

func (s *suite) findLeaderAndFollower(ctx context.Context) (leader, follower string, err error) {
	leader, err = s.cluster.FindLeader(ctx, localRegion)
	followers := slices.DeleteFunc(s.listReplicas(), func(node devcluster.NodeInfo) bool { return node.Name == leader })
	return leader, followers[0].Name, err
}

func (s *suite) getConsensusStatus(ctx context.Context, node string) (*meridianv1.ConsensusStatus, error) {
	status, err := s.cluster.GetNodeStatus(ctx, node, meridianv1.Role_ROLE_REPLICA)
	return status.GetConsensus(), err
}

// readPeakRSS returns the greatest RSS that a node's process has had, in MiB.
func (s *suite) readPeakRSS(name string) (float64, error) {
	node, err := s.cluster.GetNode(name)
	if err != nil {
		return 0, err
	}
	usage, err := harness.ReadProcessUsage(node.PID)
	return usage.PeakRSSMebibytes, err
}
