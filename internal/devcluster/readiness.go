package devcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/retry"
)

const (
	readyTimeout = 3 * time.Minute
	// probeLockName is only read, so a probe writes nothing and uses no token.
	probeLockName = "readiness-probe"
	// rateLimitDelay refills an identity's token bucket. After a shorter delay, the
	// first request of each probe could take the only token, and the next be rejected.
	rateLimitDelay = time.Second
)

// WaitUntilReady waits until every running replica and voter is a voting member
// with a leader, and every running gateway reaches the global leader and
// completes a linearizable read in each initial namespace that still exists. It
// fails early if CheckProcesses does.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	waitForNodes := func(matches func(NodeSpec) bool, check func(ctx context.Context, name string) error) {
		for _, info := range c.listRunningNodes(matches) {
			group.Go(func() error {
				return retryUntilSuccess(ctx, readyTimeout, func(ctx context.Context) error {
					if c.CheckProcesses() == nil {
						return check(ctx, info.Name)
					}
					return nil // Ends the retries. The exit is reported below.
				})
			})
		}
	}
	waitForNodes(isReplica, func(ctx context.Context, name string) error {
		return c.checkMember(ctx, name, meridianv1.Role_ROLE_REPLICA)
	})
	waitForNodes(isVoter, func(ctx context.Context, name string) error {
		return c.checkMember(ctx, name, meridianv1.Role_ROLE_VOTER)
	})
	waitForNodes(isGateway, c.checkGateway)
	if err := group.Wait(); err != nil {
		return fmt.Errorf("the cluster is not serving (logs: %s): %w", c.paths.logDirectory(), err)
	}
	return c.CheckProcesses()
}

func (c *Cluster) checkMember(ctx context.Context, name string, role meridianv1.Role) error {
	statuses, err := c.ListNodeStatuses(ctx, name, role)
	for _, status := range statuses {
		consensus := status.GetConsensus()
		if !slices.Contains([]string{"leader", "follower"}, consensus.GetState()) || consensus.GetLeader() == "" {
			return fmt.Errorf("node %s has state %q and leader %q in group %s", name, consensus.GetState(), consensus.GetLeader(), status.GetGroup())
		}
	}
	return err
}

func (c *Cluster) checkGateway(ctx context.Context, name string) error {
	if err := c.readNamespaces(ctx, name); err != nil {
		if errors.Is(err, client.ErrResourceExhausted) {
			retry.Sleep(ctx, rateLimitDelay)
		}
		return fmt.Errorf("gateway %s: %w", name, err)
	}
	return nil
}

func (c *Cluster) readNamespaces(ctx context.Context, gateway string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	connection, err := c.Connect(ctx, gateway)
	if err != nil {
		return err
	}
	defer connection.Close()
	response, err := connection.Admin(ctx, &meridianv1.AdminRequest{
		Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}},
	})
	if err != nil {
		return fmt.Errorf("get the directory from the global leader: %w", err)
	}
	var reads errgroup.Group
	for _, namespace := range c.Config().Namespaces {
		if directory.FindNamespace(response.GetDirectory(), namespace.Name) == nil {
			continue
		}
		reads.Go(func() error {
			if _, err := connection.Get(ctx, namespace.Name+"/"+probeLockName); err != nil {
				return fmt.Errorf("read namespace %s: %w", namespace.Name, err)
			}
			return nil
		})
	}
	return reads.Wait()
}
