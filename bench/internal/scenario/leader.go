package scenario

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/result"
)

// The targets for the longest period without a grant.
const (
	maxFailoverGap = 500 * time.Millisecond
	maxHandoverGap = 50 * time.Millisecond
)

const (
	leaderFaultCount    = 3
	leaderFaultDuration = 3 * time.Second
	leaderFaultPeriod   = 9 * time.Second
)

// leaderFault impairs a node until ctx ends. It may leave the node stopped.
type leaderFault func(ctx context.Context, node string) error

func runLeaderKill(ctx context.Context, t *trial) error {
	return t.runLeaderFaults(ctx, maxFailoverGap, func(_ context.Context, node string) error { return t.cluster.Kill(node) })
}

func runPlannedRestart(ctx context.Context, t *trial) error {
	return t.runLeaderFaults(ctx, maxHandoverGap, func(_ context.Context, node string) error { return t.cluster.Terminate(node) })
}

func runLeaderFreeze(ctx context.Context, t *trial) error {
	return t.runLeaderFaults(ctx, maxFailoverGap, func(ctx context.Context, node string) error {
		if err := t.cluster.Pause(node); err != nil {
			return err
		}
		<-ctx.Done()
		return t.cluster.Resume(node)
	})
}

// runSlowDisk delays fdatasync with strace, so the server needs no test switch.
// Tracing also slows the node's other system calls, so the gateways are separate.
func runSlowDisk(ctx context.Context, t *trial) error {
	if _, err := exec.LookPath("strace"); err != nil {
		return fmt.Errorf("install strace to run this scenario: %w", err)
	}
	return t.runLeaderFaults(ctx, maxFailoverGap, func(ctx context.Context, name string) error {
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

// runLeaderFaults applies fault to each of several successive leaders of the hot region.
func (t *trial) runLeaderFaults(ctx context.Context, maxGap time.Duration, fault leaderFault) error {
	getOffset := func(index int) time.Duration { return baseline + time.Duration(index)*leaderFaultPeriod }
	measured, err := t.runLoad(ctx, getOffset(leaderFaultCount), nil, func() error {
		for index := range leaderFaultCount {
			t.sleepUntil(ctx, getOffset(index))
			if err := t.injectLeaderFault(ctx, fault); err != nil {
				return err
			}
			if elapsed := time.Since(t.startTime) - getOffset(index); elapsed > 2*leaderFaultPeriod-leaderFaultDuration {
				return fmt.Errorf("fault %d and its recovery took %v, which leaves no time for the next", index+1, elapsed)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for index := range leaderFaultCount {
		summary := measured.SummarizePhase(getOffset(index), getOffset(index+1), hotRegion)
		t.outcome.ExpectAtMost(fmt.Sprintf("fault %d: gap, ms", index+1), float64(summary.LocalGap.Length), toMilliseconds(maxGap))
		t.outcome.RecordValue(fmt.Sprintf("fault %d: slowest local acquire, ms", index+1), summary.GetLatency(result.LocalAcquire).Max)
	}
	return nil
}

// injectLeaderFault returns once the node votes again.
func (t *trial) injectLeaderFault(ctx context.Context, fault leaderFault) error {
	leader, err := t.cluster.FindLeader(ctx, hotRegion)
	if err != nil {
		return err
	}
	faultContext, cancel := context.WithTimeout(ctx, leaderFaultDuration)
	defer cancel()
	if err := fault(faultContext, leader); err != nil {
		return err
	}
	<-faultContext.Done()
	if err := t.cluster.StartNodes(ctx, leader); err != nil {
		return err
	}
	return WaitUntil(ctx, "node "+leader+" votes", func(ctx context.Context) (bool, error) {
		status, err := t.cluster.GetNodeStatus(ctx, leader, meridianv1.Role_ROLE_REPLICA)
		state := status.GetConsensus().GetState()
		return state == "follower" || state == "leader", err
	})
}
