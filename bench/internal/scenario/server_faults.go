package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// faultTargets limits the longest period without a grant, and the slowest acquire.
type faultTargets struct{ maxGap, maxLatency time.Duration }

var (
	failoverTargets = faultTargets{500 * time.Millisecond, 500 * time.Millisecond}
	killTargets     = faultTargets{250 * time.Millisecond, 250 * time.Millisecond}
	freezeTargets   = faultTargets{400 * time.Millisecond, 400 * time.Millisecond}
	handoverTargets = faultTargets{50 * time.Millisecond, 50 * time.Millisecond}
)

const (
	serverFaultCount    = 3
	serverFaultDuration = 3 * time.Second
	serverFaultPeriod   = 9 * time.Second
)

// serverFault impairs a node until ctx ends. It may leave the node stopped.
type serverFault func(ctx context.Context, node string) error

func runLeaderKill(ctx context.Context, t *trial) error {
	return t.runServerFaults(ctx, t.findLeader, killTargets, t.killNode)
}

func runFollowerKill(ctx context.Context, t *trial) error {
	return t.runServerFaults(ctx, t.findBusiestFollower, killTargets, t.killNode)
}

func runPlannedRestart(ctx context.Context, t *trial) error {
	return t.runServerFaults(ctx, t.findLeader, handoverTargets, func(_ context.Context, node string) error { return t.cluster.Terminate(node) })
}

func runLeaderFreeze(ctx context.Context, t *trial) error {
	return t.runServerFaults(ctx, t.findLeader, freezeTargets, t.freezeNode)
}

func runFollowerFreeze(ctx context.Context, t *trial) error {
	return t.runServerFaults(ctx, t.findBusiestFollower, freezeTargets, t.freezeNode)
}

func runCatchUp(ctx context.Context, t *trial) error {
	const duration = baseline + serverFaultPeriod + baseline
	measured, err := t.runLoad(ctx, duration, nil, func() error {
		t.sleepUntil(ctx, baseline)
		steady, err := t.sampleReplicas(ctx)
		if err != nil {
			return err
		}
		if _, err := t.injectServerFault(ctx, t.findBusiestFollower, func(_ context.Context, node string) error {
			return errors.Join(t.cluster.Kill(node), t.cluster.WipeDisk(node))
		}); err != nil {
			return err
		}
		return t.checkRSSGrowth(ctx, steady)
	})
	if err != nil {
		return err
	}
	gap := measured.SummarizePhase(baseline+serverFaultDuration, duration, hotRegion).LocalGap
	t.outcome.ExpectAtMost("gap during the catch-up, ms", float64(gap.Length), toMilliseconds(failoverTargets.maxGap))
	return nil
}

func (t *trial) killNode(_ context.Context, node string) error { return t.cluster.Kill(node) }

func (t *trial) freezeNode(ctx context.Context, node string) error {
	if err := t.cluster.Pause(node); err != nil {
		return err
	}
	<-ctx.Done()
	return t.cluster.Resume(node)
}

// replicaSelector chooses the replica of the hot region that gets the next fault.
type replicaSelector func(context.Context) (devcluster.NodeInfo, error)

func (t *trial) findLeader(ctx context.Context) (devcluster.NodeInfo, error) {
	leader, err := t.cluster.FindLeader(ctx, hotRegion)
	if err != nil {
		return devcluster.NodeInfo{}, err
	}
	return t.cluster.GetNode(leader)
}

// findBusiestFollower returns the follower whose gateway has the most clients.
func (t *trial) findBusiestFollower(ctx context.Context) (busiest devcluster.NodeInfo, err error) {
	leader, err := t.findLeader(ctx)
	highestCount := int64(-1)
	for _, node := range t.cluster.ListRunningReplicas(hotRegion) {
		count, countErr := t.countConnections(ctx, node)
		if err = errors.Join(err, countErr); node.Name != leader.Name && count > highestCount {
			busiest, highestCount = node, count
		}
	}
	return busiest, err
}

// runSlowDisk delays syncs and direct writes with strace, so the server needs no test switch.
// Tracing also slows the node's other system calls, so the gateways are separate.
func runSlowDisk(ctx context.Context, t *trial) error {
	if _, err := exec.LookPath("strace"); err != nil {
		return fmt.Errorf("install strace to run this scenario: %w", err)
	}
	return t.runServerFaults(ctx, t.findLeader, failoverTargets, func(ctx context.Context, name string) error {
		node, err := t.cluster.GetNode(name)
		if err != nil {
			return err
		}
		tracer := exec.CommandContext(ctx, "strace", "--follow-forks", fmt.Sprint("--attach=", node.PID),
			"--trace=fdatasync", "--inject=fdatasync:delay_enter=2s", "--output="+os.DevNull)
		if output, err := tracer.CombinedOutput(); ctx.Err() == nil {
			return fmt.Errorf("strace of node %s ended early: %w\n%s", name, err, output)
		}
		return nil
	})
}

// runServerFaults applies fault to each of several successive replicas of the hot region.
func (t *trial) runServerFaults(ctx context.Context, selectReplica replicaSelector, targets faultTargets, fault serverFault) error {
	var lost connectionCounts
	var redirects redirectCounter
	getOffset := func(index int) time.Duration { return baseline + time.Duration(index)*serverFaultPeriod }
	measured, err := t.runLoad(ctx, getOffset(serverFaultCount), nil, func() error {
		for index := range serverFaultCount {
			t.sleepUntil(ctx, getOffset(index))
			if err := redirects.sampleGateways(ctx, t); err != nil {
				return err
			}
			counts, err := t.injectServerFault(ctx, selectReplica, fault)
			if err != nil {
				return err
			}
			lost.addCounts(counts)
			t.outcome.RecordValue(fmt.Sprintf("fault %d: displaced clients", index+1), float64(counts.clientCount))
			if elapsed := time.Since(t.startTime) - getOffset(index); elapsed > 2*serverFaultPeriod-serverFaultDuration {
				return fmt.Errorf("fault %d and its recovery took %v, which leaves no time for the next", index+1, elapsed)
			}
		}
		t.sleepUntil(ctx, getOffset(serverFaultCount))
		return redirects.sampleGateways(ctx, t)
	})
	if err != nil {
		return err
	}
	for index := range serverFaultCount {
		summary := measured.SummarizePhase(getOffset(index), getOffset(index+1), hotRegion)
		t.outcome.ExpectAtMost(fmt.Sprintf("fault %d: gap, ms", index+1), float64(summary.LocalGap.Length), toMilliseconds(targets.maxGap))
		t.outcome.ExpectAtMost(fmt.Sprintf("fault %d: slowest local acquire, ms", index+1), summary.GetLatency(result.LocalAcquire).Max, toMilliseconds(targets.maxLatency))
	}
	t.outcome.ExpectZero("failed requests during the faults", t.outcome.Load.Total.CountErrors())
	t.recordReconnects(lost, redirects.sumRedirects())
	return nil
}

// injectServerFault returns the connections that the node had, once it votes again.
func (t *trial) injectServerFault(ctx context.Context, selectReplica replicaSelector, fault serverFault) (counts connectionCounts, err error) {
	node, err := selectReplica(ctx)
	if err == nil && t.cluster.Config().FindNode(node.Name).IsGateway() {
		counts, err = t.sampleConnections(ctx, node)
	}
	if err != nil {
		return counts, err
	}
	faultContext, cancel := context.WithTimeout(ctx, serverFaultDuration)
	defer cancel()
	if err := fault(faultContext, node.Name); err != nil {
		return counts, err
	}
	<-faultContext.Done()
	if err := t.cluster.StartNodes(ctx, node.Name); err != nil {
		return counts, err
	}
	return counts, harness.WaitUntil(ctx, "node "+node.Name+" votes", func(ctx context.Context) (bool, error) {
		status, err := t.cluster.GetNodeStatus(ctx, node.Name, meridianv1.Role_ROLE_REPLICA)
		state := status.GetConsensus().GetState()
		return state == "follower" || state == "leader", err
	})
}
