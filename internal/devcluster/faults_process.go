package devcluster

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/platform/hostprocess"
	"github.com/cinderholt/meridian/internal/platform/retry"
)

const (
	// nodeStopTimeout is how long a node has to hand over leadership and exit.
	nodeStopTimeout = 15 * time.Second
	// nodePauseTimeout is long, because a thread in fsync stops only when that returns.
	nodePauseTimeout  = time.Minute
	pausePollInterval = time.Millisecond
)

// Kill ends the targets with SIGKILL, and waits until they have exited.
func (c *Cluster) Kill(targets ...string) error { return c.stopTargets(targets, syscall.SIGKILL) }

// Terminate ends the targets with SIGTERM, so that leaders hand over first, and
// waits until they have exited.
func (c *Cluster) Terminate(targets ...string) error { return c.stopTargets(targets, syscall.SIGTERM) }

func (c *Cluster) stopTargets(targets []string, signal syscall.Signal) error {
	nodes, err := c.resolveTargets(targets...)
	if err == nil {
		c.stopNodes(nodes, signal, nodeStopTimeout)
	}
	return err
}

// StartNodes starts those targets that have no process. It returns once they
// listen, which is before they have recovered: see WaitUntilReady.
func (c *Cluster) StartNodes(ctx context.Context, targets ...string) error {
	nodes, err := c.resolveTargets(targets...)
	if err != nil {
		return err
	}
	return c.startNodes(ctx, nodes)
}

// Restart is Terminate followed by StartNodes.
func (c *Cluster) Restart(ctx context.Context, targets ...string) error {
	if err := c.Terminate(targets...); err != nil {
		return err
	}
	return c.StartNodes(ctx, targets...)
}

// Pause suspends the targets with SIGSTOP, and waits until all their threads have
// stopped. Signal delivery is asynchronous, so a node can serve requests until then.
func (c *Cluster) Pause(targets ...string) error {
	if err := c.signalTargets(targets, syscall.SIGSTOP, StatePaused); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), nodePauseTimeout)
	defer cancel()
	return retry.RunUntilSuccess(ctx, pausePollInterval, func() error { return c.updateTargets(targets, checkPauseComplete) })
}

// checkPauseComplete also accepts a node that has since been resumed, or has exited.
func checkPauseComplete(node *node) error {
	if info := node.getInfo(); info.State == StatePaused && info.PID != 0 && hostprocess.IsChildRunning(info.PID) {
		return fmt.Errorf("node %s (PID %d) is still running %s after SIGSTOP", node.Name, info.PID, nodePauseTimeout)
	}
	return nil
}

// Resume continues the targets with SIGCONT.
func (c *Cluster) Resume(targets ...string) error {
	return c.signalTargets(targets, syscall.SIGCONT, StateRunning)
}

// signalTargets skips a node that has no process, unless targets has its name.
func (c *Cluster) signalTargets(targets []string, signal syscall.Signal, state State) error {
	return c.updateTargets(targets, func(node *node) error {
		if info := node.getInfo(); info.PID != 0 {
			node.process.sendSignal(signal)
			node.State = state
		} else if slices.Contains(targets, node.Name) {
			return fmt.Errorf("node %s has no process (state: %s): restart it first", node.Name, info.State)
		}
		return nil
	})
}
