package schedule

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/faults/workload"
)

const (
	fastVacancy = 5500 * time.Millisecond
	// longHolderOutage is the time for which the holders with the longest TTL are cut off.
	longHolderOutage = 3 * time.Minute
	// failoverRecoveryTime lets the leases and voters of a healed region return.
	failoverRecoveryTime = 10 * time.Second
)

var stallConditions = wanproxy.Conditions{SpikeDuration: 2 * time.Second, SpikeInterval: 6 * time.Second, LossRate: 0.03}

// failoverCase is one fault of a new namespace.
type failoverCase struct {
	name string
	workload.Failover
}

// RunFailovers checks, for every kind of caller, what each fault may cost a fast namespace, and that holders with the longest
// TTL outlast an outage. It needs five regions. Duration is the length of each of the two periods of slow links.
func RunFailovers(ctx context.Context, config Config) error {
	i := &injection{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
	regions := i.drawSubset(config.Cluster.ListRegions(), len(config.Cluster.ListRegions()))
	for index, failover := range config.listFailoverCases(ctx, regions) {
		creation := &meridianv1.CreateNamespace{
			Name: fmt.Sprint("books-", index), Region: regions[0], Policy: meridianv1.Policy_POLICY_FAST, FailoverRegions: []string{regions[1], regions[3]},
		}
		if failover.TTL == protocol.MaxLongTTL {
			creation.Name, creation.Policy, creation.MaxTtlMs = protocol.LongPrefix+creation.Name, meridianv1.Policy_POLICY_ANY_PEER, clock.ToMilliseconds(failover.TTL)
		}
		if err := config.runFailoverCase(ctx, failover, creation, regions[3]); err != nil {
			return fmt.Errorf("%s: %w", failover.name, err)
		}
	}
	return nil
}

func (c Config) listFailoverCases(ctx context.Context, regions []string) []failoverCase {
	owner, secondary, third, survivors := regions[0], regions[1], regions[2], regions[3:]
	newTakeover := func(name string, maxVacancy time.Duration, holderRegions []string, inject func() error) failoverCase {
		return failoverCase{name, workload.Failover{
			TTL: client.DefaultTTL, HolderRegions: holderRegions, WaiterRegion: survivors[1],
			LostRegion: owner, SuccessorRegion: survivors[0], MaxVacancy: maxVacancy, Inject: inject,
		}}
	}
	newOutage := func(name string, ttl, duration time.Duration, holderRegions []string, inject func() error) failoverCase {
		return failoverCase{name, workload.Failover{TTL: ttl, HolderRegions: holderRegions, SuccessorRegion: survivors[0], Inject: func() error {
			err := inject()
			retry.Sleep(ctx, duration)
			c.Cluster.Heal()
			retry.Sleep(ctx, failoverRecoveryTime)
			return err
		}}}
	}
	remote := append([]string{secondary}, survivors...)
	return []failoverCase{
		newTakeover("lose the owner", fastVacancy, remote, func() error { return c.Cluster.Partition(owner) }),
		newTakeover("lose the owner and the global leader", fastVacancy, remote, func() error {
			leader, err := c.Cluster.FindGlobalLeader(ctx)
			return errors.Join(err, c.Cluster.Partition(owner), c.Cluster.Kill(leader))
		}),
		newTakeover("lose the owner and a second region", fastVacancy, remote, func() error { return c.Cluster.Partition(owner, third) }),
		newTakeover("lose the owner while a second region is slow", 8*time.Second, remote, func() error {
			return errors.Join(c.Cluster.Slow(third, "", stallConditions), c.Cluster.Partition(owner))
		}),
		newTakeover("lose the owner and the secondary", 18*time.Second, nil, func() error { return c.Cluster.Partition(owner, secondary) }),
		{"stall the local holders", workload.Failover{
			TTL: client.DefaultTTL, LostRegion: owner, SuccessorRegion: owner, MaxVacancy: 4600 * time.Millisecond, Inject: func() error { return nil },
		}},
		newOutage("slow the owner's links", client.DefaultTTL, c.Duration, []string{owner, survivors[0], secondary}, func() error { return c.Cluster.Slow(owner, "", stallConditions) }),
		newOutage("slow the secondary's links", client.DefaultTTL, c.Duration, []string{secondary, survivors[0], owner}, func() error { return c.Cluster.Slow(secondary, "", stallConditions) }),
		newOutage("isolate the owner of a long TTL", protocol.MaxLongTTL, longHolderOutage, regions, func() error { return c.Cluster.Partition(owner) }),
	}
}

func (c Config) runFailoverCase(ctx context.Context, failover failoverCase, creation *meridianv1.CreateNamespace, adminRegion string) error {
	if _, err := sendAdminRequest(ctx, c.Cluster, adminRegion, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}}); err != nil {
		return err
	}
	before, err := c.waitForNamespace(ctx, creation.Name, hasCopyIfFast)
	if err != nil {
		return err
	}
	i := &injection{Config: c}
	i.logFault("%s: namespace %s in %s, secondary %q", failover.name, creation.Name, before.Group, before.GetSecondary().GetGroup())
	failover.Namespace = creation.Name
	vacancies, err := c.Workload.CheckFailover(ctx, failover.Failover)
	c.Cluster.Heal()
	if err != nil {
		return err
	}
	if failover.LostRegion != "" {
		i.logFault("the successors waited for %v", vacancies)
		err = c.startStoppedNodes(ctx)
		retry.Sleep(ctx, failoverRecoveryTime)
		return err
	}
	after, err := c.waitForNamespace(ctx, creation.Name, func(*meridianv1.Namespace) bool { return true })
	if err == nil && creation.Policy == meridianv1.Policy_POLICY_FAST && (after.Epoch != before.Epoch || after.GetSecondary().GetId() != before.GetSecondary().GetId()) {
		err = fmt.Errorf("the namespace has changed its owner or secondary, from %v to %v", before, after)
	}
	return err
}

func (c Config) startStoppedNodes(ctx context.Context) error {
	for _, node := range c.Cluster.ListNodes() {
		if node.State == devcluster.StateStopped {
			if err := c.Cluster.StartNodes(ctx, node.Name); err != nil {
				return err
			}
		}
	}
	return c.Cluster.WaitUntilReady(ctx)
}

func hasCopyIfFast(namespace *meridianv1.Namespace) bool {
	return namespace.Policy != meridianv1.Policy_POLICY_FAST || namespace.GetSecondary().GetIsComplete()
}

// waitForNamespace returns the directory's record of name, once isExpected accepts it.
func (c Config) waitForNamespace(ctx context.Context, name string, isExpected func(*meridianv1.Namespace) bool) (namespace *meridianv1.Namespace, _ error) {
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	err := workload.RetryUntilSuccess(ctx, func() error {
		current, err := getDirectory(ctx, c.Cluster, c.Cluster.ListRegions()[0], &meridianv1.GetDirectory{})
		if namespace = directory.FindNamespace(current, name); err == nil && (namespace == nil || !isExpected(namespace)) {
			return fmt.Errorf("namespace %s has the unexpected record %v", name, namespace)
		}
		return err
	})
	return namespace, err
}
