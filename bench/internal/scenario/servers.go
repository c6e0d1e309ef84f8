package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/result"
)

// maxRSSGrowth applies to catch-up, moves and overload.
const maxRSSGrowth = 2

// replicaSample is the state of one replica's process, its gateway included.
type replicaSample struct {
	*meridianv1.NodeStatus
	harness.ProcessUsage
	sampledAt time.Time
}

// clusterSample holds a sample of each running replica, by node name.
type clusterSample map[string]replicaSample

// serverUsage describes the replicas that ran from one sample to another.
type serverUsage struct {
	before, after clusterSample
	// allServerCores includes the processes without a replica, such as voters.
	allServerCores float64
}

func (t *trial) sampleReplicas(ctx context.Context) (clusterSample, error) {
	samples := clusterSample{}
	for _, node := range t.cluster.ListRunningReplicas(t.cluster.ListRegions()...) {
		status, statusErr := t.cluster.GetNodeStatus(ctx, node.Name, meridianv1.Role_ROLE_REPLICA)
		usage, usageErr := harness.ReadProcessUsage(node.PID)
		if err := errors.Join(usageErr, statusErr); err != nil {
			return nil, fmt.Errorf("node %s: %w", node.Name, err)
		}
		samples[node.Name] = replicaSample{status, usage, time.Now()}
	}
	return samples, nil
}

// readCPUSeconds returns the CPU time of each running server, by process ID.
func (t *trial) readCPUSeconds() map[int]float64 {
	seconds := map[int]float64{}
	for _, node := range t.cluster.ListNodes() {
		if usage, err := harness.ReadProcessUsage(node.PID); err == nil {
			seconds[node.PID] = usage.CPUSeconds
		}
	}
	return seconds
}

// measureServers calls action, if it is not nil, and describes the replicas from
// before that call until the offset end of the current load run.
func (t *trial) measureServers(ctx context.Context, end time.Duration, action func() error) (usage serverUsage, err error) {
	startedAt, initialSeconds := time.Now(), t.readCPUSeconds()
	if usage.before, err = t.sampleReplicas(ctx); err == nil && action != nil {
		err = action()
	}
	if err == nil {
		t.sleepUntil(ctx, end)
		for processID, seconds := range t.readCPUSeconds() {
			usage.allServerCores += (seconds - initialSeconds[processID]) / time.Since(startedAt).Seconds()
		}
		usage.after, err = t.sampleReplicas(ctx)
	}
	return usage, err
}

// runMeasuredLoad combines runLoad and measureServers. script may be nil.
func (t *trial) runMeasuredLoad(ctx context.Context, duration time.Duration, flags []string, script func() error) (measured *result.Result, usage serverUsage, err error) {
	measured, err = t.runLoad(ctx, duration, flags, func() (err error) {
		usage, err = t.measureServers(ctx, duration, script)
		return err
	})
	return measured, usage, err
}

// sumCounter returns the increase of a NodeStatus counter over all replicas.
func (u serverUsage) sumCounter(name string) (sum int64) {
	for node, sample := range u.after {
		sum += int64(sample.Counters[name] - u.before[node].Counters[name])
	}
	return sum
}

// countDirectoryChanges returns the increase of the adopted directory index over all replicas.
func (u serverUsage) countDirectoryChanges() (count int64) {
	for node, sample := range u.after {
		count += int64(sample.DirectoryIndex - u.before[node].DirectoryIndex)
	}
	return count
}

// countElections returns the increase of the Raft terms of all regional groups.
func (u serverUsage) countElections() (count int64) {
	increases := map[string]int64{}
	for node, sample := range u.after {
		increases[sample.Group] = max(increases[sample.Group], int64(sample.Consensus.Term-u.before[node].Consensus.Term))
	}
	for _, increase := range increases {
		count += increase
	}
	return count
}

// sumCores returns the cores that the replicas of regions used.
func (u serverUsage) sumCores(regions ...string) (cores float64) {
	for node, sample := range u.after {
		if before := u.before[node]; slices.Contains(regions, sample.Region) {
			cores += (sample.CPUSeconds - before.CPUSeconds) / sample.sampledAt.Sub(before.sampledAt).Seconds()
		}
	}
	return cores
}

// getPeakRSS returns the greatest RSS that a replica has had, in MiB.
func (s clusterSample) getPeakRSS() (peak float64) {
	for _, sample := range s {
		peak = max(peak, sample.PeakRSSMebibytes)
	}
	return peak
}

// checkRSSGrowth compares the replicas' greatest RSS so far with that in steady.
func (t *trial) checkRSSGrowth(ctx context.Context, steady clusterSample) error {
	current, err := t.sampleReplicas(ctx)
	if err == nil {
		t.outcome.RecordValue("greatest replica RSS before, MiB", steady.getPeakRSS())
		t.outcome.ExpectAtMost("greatest replica RSS / that before", current.getPeakRSS()/steady.getPeakRSS(), maxRSSGrowth)
	}
	return err
}

// countNewEpochs counts the namespaces that a replica has at an epoch that it did not have before.
func (u serverUsage) countNewEpochs() int64 {
	changed := map[string]bool{}
	for node, sample := range u.after {
		for _, namespace := range sample.Namespaces {
			if !slices.ContainsFunc(u.before[node].Namespaces, func(earlier *meridianv1.NamespaceStatus) bool {
				return earlier.Name == namespace.Name && earlier.Epoch == namespace.Epoch
			}) {
				changed[namespace.Name] = true
			}
		}
	}
	return int64(len(changed))
}
