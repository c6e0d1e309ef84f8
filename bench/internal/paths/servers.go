package paths

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const mebibyte = 1 << 20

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
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return float64(status.VmHWM) / mebibyte, err
}

// toggleProfiles starts the CPU profiles of the local replicas, or ends and writes them.
func (s *suite) toggleProfiles() (err error) {
	for _, node := range s.listReplicas() {
		if s.ProfilesServers && node.State == devcluster.StateRunning {
			err = errors.Join(err, syscall.Kill(node.PID, syscall.SIGUSR1))
		}
	}
	return err
}
