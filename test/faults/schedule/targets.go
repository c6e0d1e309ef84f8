package schedule

import (
	"context"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// The selectors rely on each region having a group with its name, whose nodes host all of its groups.

func (i *injection) drawGroupName() string {
	cfg := i.Cluster.Config()
	return workload.DrawElement(i.random, cfg.FindNode(cfg.ListReplicas(i.drawRegion())[0]).ListGroups())
}

func (i *injection) findLeader(ctx context.Context, group string) ([]string, error) {
	leader, err := i.Cluster.FindLeader(ctx, group)
	return []string{leader}, err
}

func (i *injection) findRegionalLeader(ctx context.Context) ([]string, error) {
	return i.findLeader(ctx, i.drawGroupName())
}

func (i *injection) findGlobalLeader(ctx context.Context) ([]string, error) {
	leader, err := i.Cluster.FindGlobalLeader(ctx)
	return []string{leader}, err
}

func (i *injection) drawGroup(context.Context) ([]string, error) {
	return i.Cluster.Config().ListReplicas(i.drawRegion()), nil
}

func (i *injection) listVoters(context.Context) ([]string, error) {
	return i.Cluster.Config().ListVoters(), nil
}

// drawReplicas returns a minority, a majority or all of one group.
func (i *injection) drawReplicas(ctx context.Context) ([]string, error) {
	replicas, err := i.drawGroup(ctx)
	return i.drawSubset(replicas, 1+i.random.IntN(len(replicas))), err
}

// drawVoters is drawReplicas for the global group.
func (i *injection) drawVoters(ctx context.Context) ([]string, error) {
	voters, err := i.listVoters(ctx)
	return i.drawSubset(voters, 1+i.random.IntN(len(voters))), err
}

func (i *injection) drawWholeRegion(context.Context) ([]string, error) {
	return []string{i.drawRegion()}, nil
}

// findOwnerLeader returns the leader of the group that owns namespace.
func (i *injection) findOwnerLeader(ctx context.Context, namespace string) (devcluster.NodeInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	current, err := getDirectory(ctx, i.Cluster, i.drawRegion(), &meridianv1.GetDirectory{Cached: true})
	if err != nil {
		return devcluster.NodeInfo{}, err
	}
	leader, err := i.Cluster.FindLeader(ctx, directory.FindNamespace(current, namespace).GetGroup())
	if err != nil {
		return devcluster.NodeInfo{}, err
	}
	return i.Cluster.GetNode(leader)
}
