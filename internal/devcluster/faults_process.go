package devcluster

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// nodeStopTimeout is how long a node has to hand over leadership and exit.
const nodeStopTimeout = 15 * time.Second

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

// Pause suspends the targets with SIGSTOP.
func (c *Cluster) Pause(targets ...string) error {
	return c.signalTargets(targets, syscall.SIGSTOP, StatePaused)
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
