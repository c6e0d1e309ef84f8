package schedule

import (
	"context"
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

var processFaults = []fault{
	combineFault((*injection).killNodes, (*injection).findRegionalLeader),
	combineFault((*injection).killNodes, (*injection).findGlobalLeader),
	combineFault((*injection).killNodes, (*injection).drawReplicas),
	combineFault((*injection).killNodes, (*injection).drawVoters),
	combineFault((*injection).killNodes, (*injection).drawWholeRegion),
	combineFault((*injection).pauseNodes, (*injection).findGlobalLeader),
	combineFault((*injection).pauseNodes, (*injection).drawReplicas),
	combineFault((*injection).pauseNodes, (*injection).drawVoters),
	combineFault((*injection).pauseNodes, (*injection).drawWholeRegion),
	combineFault((*injection).restartNodes, (*injection).findRegionalLeader),
	combineFault((*injection).restartNodes, (*injection).drawVoters),
	combineFault((*injection).cutLocalLinks, (*injection).findRegionalLeader),
	combineFault((*injection).cutLocalLinks, (*injection).drawReplicas),
	(*injection).killEveryNode,
	(*injection).killLeadersRepeatedly,
	(*injection).pauseLeader,
	combineFault((*injection).wipeDisks, (*injection).drawGroup),
	combineFault((*injection).wipeDisks, (*injection).listVoters),
	combineFault((*injection).restoreOldDisks, (*injection).drawGroup),
	combineFault((*injection).restoreOldDisks, (*injection).listVoters),
}

// rebootFaults can leave a group without proof that its log is complete.
var rebootFaults = []fault{
	combineFault((*injection).rebootNodes, (*injection).findRegionalLeader),
	combineFault((*injection).rebootNodes, (*injection).drawReplicas),
	combineFault((*injection).rebootNodes, (*injection).drawVoters),
	combineFault((*injection).rebootNodes, (*injection).drawWholeRegion),
	combineFault((*injection).restoreAllDisks, (*injection).drawGroup),
	combineFault((*injection).restoreAllDisks, (*injection).drawGroup),
	combineFault((*injection).restoreAllDisks, (*injection).drawWholeRegion),
}

// nodeAction is a fault of the given nodes or sites.
type nodeAction func(i *injection, ctx context.Context, targets []string) error

// combineFault returns the fault that applies action to the result of selectTargets.
func combineFault(action nodeAction, selectTargets func(*injection, context.Context) ([]string, error)) fault {
	return func(i *injection, ctx context.Context) error {
		queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		targets, err := selectTargets(i, queryCtx)
		if err != nil {
			return wrapSkipped(err)
		}
		return action(i, ctx, targets)
	}
}

// crashNodes kills targets, calls whileStopped and starts them again. It first
// looks for an exited server, which the restart would hide.
func (i *injection) crashNodes(ctx context.Context, targets []string, whileStopped func() error) error {
	if err := i.Cluster.CheckProcesses(); err != nil {
		return err
	}
	return errors.Join(i.Cluster.Kill(targets...), whileStopped(), i.Cluster.StartNodes(ctx, targets...))
}

func (i *injection) killNodesFor(ctx context.Context, targets []string, outage time.Duration) error {
	i.logFault("kill %v for %s", targets, outage)
	return i.crashNodes(ctx, targets, func() error {
		retry.Sleep(ctx, outage)
		return nil
	})
}

func (i *injection) killNodes(ctx context.Context, targets []string) error {
	return i.killNodesFor(ctx, targets, i.drawOutage())
}

func (i *injection) rebootNodes(ctx context.Context, targets []string) error {
	outage := i.drawOutage()
	i.logFault("reboot %v for %s", targets, outage)
	return i.crashNodes(ctx, targets, func() error {
		retry.Sleep(ctx, outage)
		return i.Cluster.EmulateReboot(targets...)
	})
}

// killEveryNode restarts at once, so that grants outlive the crash.
func (i *injection) killEveryNode(ctx context.Context) error {
	return i.killNodesFor(ctx, i.Cluster.ListSites(), 0)
}

// killLeadersRepeatedly changes one group's leader several times within a TTL.
func (i *injection) killLeadersRepeatedly(ctx context.Context) error {
	group := i.drawRegion()
	killLeader := combineFault(
		func(i *injection, ctx context.Context, targets []string) error {
			return i.killNodesFor(ctx, targets, 0)
		},
		func(i *injection, ctx context.Context) ([]string, error) { return i.findLeader(ctx, group) },
	)
	for range 4 {
		if err := killLeader(i, ctx); err != nil {
			return err
		}
		retry.Sleep(ctx, workload.DrawDuration(i.random, 0, time.Second))
	}
	return nil
}

func (i *injection) restartNodes(ctx context.Context, targets []string) error {
	i.logFault("restart %v", targets)
	if err := i.Cluster.CheckProcesses(); err != nil {
		return err
	}
	return i.Cluster.Restart(ctx, targets...)
}

func (i *injection) pauseNodes(ctx context.Context, targets []string) error {
	outage := i.drawOutage()
	i.logFault("pause %v for %s", targets, outage)
	if err := i.Cluster.Pause(targets...); err != nil {
		return err
	}
	retry.Sleep(ctx, outage)
	return i.Cluster.Resume(targets...)
}

func (i *injection) pauseLeader(ctx context.Context) error {
	namespace := i.drawNamespace()
	leader, err := i.findOwnerLeader(ctx, namespace)
	if err != nil {
		return wrapSkipped(err)
	}
	i.logFault("pause leader %s and read namespace %s from it", leader.Name, namespace)
	// The leader's inbound link stays cut until after it resumes. Otherwise its
	// successor's messages make it step down before it sees the reads.
	inbound := i.LocalNetwork.getInboundLink(leader.Name)
	return wrapSkipped(i.Workload.ReadFromPausedLeader(ctx, workload.Leader{
		Namespace: namespace,
		Region:    leader.Region,
		Endpoint:  leader.ClientAddress,
		Pause: func() error {
			inbound.Cut()
			return i.Cluster.Pause(leader.Name)
		},
		Resume: func() error {
			defer inbound.Restore()
			err := i.Cluster.Resume(leader.Name)
			retry.Sleep(ctx, 2*i.Cluster.Config().Timing.RegionalElectionTimeout)
			return err
		},
	}))
}
