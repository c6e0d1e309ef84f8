package schedule

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/poll"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// restartTimeout bounds one node's recovery, which network faults can delay.
const restartTimeout = 2 * time.Minute

// runRollingRestart restarts every node once, one at a time and in random order.
func (c Config) runRollingRestart(ctx context.Context, random *rand.Rand) error {
	nodes := c.Cluster.ListNodes()
	for _, index := range random.Perm(len(nodes)) {
		restart := func(i *injection, ctx context.Context) error { return i.restartUntilVoting(ctx, nodes[index]) }
		if err := c.injectFault(ctx, restart, random); err != nil {
			return fmt.Errorf("rolling restart of node %s: %w", nodes[index].Name, err)
		}
		poll.Sleep(ctx, workload.DrawDuration(random, 0, c.getDelegationDuration()))
	}
	return nil
}

func (i *injection) restartUntilVoting(ctx context.Context, node devcluster.NodeInfo) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	err := i.restartNodes(ctx, []string{node.Name})
	if err == nil && node.Group != "" {
		err = i.waitUntilVoting(ctx, node.Name, meridianv1.Role_ROLE_REPLICA)
	}
	if err == nil && node.Voter {
		err = i.waitUntilVoting(ctx, node.Name, meridianv1.Role_ROLE_VOTER)
	}
	return err
}
