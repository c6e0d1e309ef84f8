package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	addedGroup = hotRegion + "-added"
	// growthDuration covers the 10 s for which an imbalance must last, and the moves.
	growthDuration       = 45 * time.Second
	maxGrowthP99         = 50
	bystanderInterval    = 2 * time.Millisecond
	growthNamespaceCount = 128
	// Each group's probe uses bystanderCount namespaces, so that each is too quiet to be moved.
	bystanderCount  = 16
	bystanderPrefix = "bystander-"
)

// runGrowth doubles the hot region's servers under load, and lets the cluster move the namespaces.
func runGrowth(ctx context.Context, t *trial) error {
	pool, err := t.openPool(ctx, 1, 1, "bystander")
	if err != nil {
		return err
	}
	flags := []string{
		fmt.Sprint("--namespaces=", growthNamespaceCount), "--scale=1", "--connections=12", "--elections=0", "--hot-region-share=1", "--remote-share=0",
		"--burst-duration=0", "--send-interval=1ms", "--keys=5000", fmt.Sprint("--rate=", t.scaleCount(300_000)),
		fmt.Sprint("--sessions=", t.scaleCount(200_000)), fmt.Sprint("--held-locks=", t.scaleCount(2_000_000)),
	}
	var firstMoveAt, lastMoveAt time.Duration
	var steady clusterSample
	measured, err := t.runLoad(ctx, growthDuration, flags, func() (err error) {
		if steady, err = t.sampleReplicas(ctx); err != nil {
			return err
		}
		if err := t.addGroup(ctx, pool.Clients[0]); err != nil {
			return err
		}
		var probes sync.WaitGroup
		var latencies [2][]time.Duration
		var errs [3]error
		for index, group := range []string{hotRegion, addedGroup} {
			probes.Go(func() { latencies[index], errs[index] = t.probeGroup(ctx, pool.Clients[0], pool.Sessions[0], group) })
		}
		firstMoveAt, lastMoveAt, errs[2] = t.observeMoves(ctx, pool.Clients[0])
		probes.Wait()
		if err := errors.Join(errs[:]...); err != nil {
			return err
		}
		for index, role := range []string{"source", "destination"} {
			t.recordBystander(role, latencies[index], firstMoveAt, lastMoveAt)
		}
		return t.checkRSSGrowth(ctx, steady)
	})
	if err != nil {
		return err
	}
	from, to := firstMoveAt.Truncate(time.Second), min(lastMoveAt.Truncate(time.Second)+time.Second, growthDuration)
	var worstP99 float64
	for second := from; second < to; second += time.Second {
		worstP99 = max(worstP99, getLocalP99(measured, second, second+time.Second, hotRegion))
	}
	during := measured.SummarizePhase(from, to, hotRegion).GetLatency(result.LocalAcquire)
	t.outcome.RecordValue("from the first move to the last, s", (lastMoveAt - firstMoveAt).Seconds())
	t.outcome.RecordValue("p99 before the moves, ms", getLocalP99(measured, baseline, from, hotRegion))
	t.outcome.ExpectAtMost("p99 during the moves, ms", during.P99, maxGrowthP99)
	t.outcome.RecordValue("p99 of their worst second, ms", worstP99)
	t.outcome.RecordValue("maximum during the moves, ms", during.Max)
	return nil
}

// addGroup starts new servers, and waits until their group is listed.
func (t *trial) addGroup(ctx context.Context, operator *client.Client) error {
	var nodes []devcluster.NodeSpec
	for index := range len(t.cluster.ListRunningReplicas(hotRegion)) {
		nodes = append(nodes, devcluster.NodeSpec{Name: fmt.Sprint(addedGroup, "-", index+1), Region: hotRegion, Group: addedGroup})
	}
	if err := t.cluster.AddNodes(ctx, nodes...); err != nil {
		return err
	}
	addition := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AddGroup{AddGroup: &meridianv1.AddGroup{Name: addedGroup, Region: hotRegion}}}
	return harness.WaitUntil(ctx, "the voters have reloaded their configuration", func(ctx context.Context) (bool, error) {
		_, err := operator.Admin(ctx, addition)
		return true, err
	})
}

// observeMoves returns the offsets of the first and the last directory with a pending move.
func (t *trial) observeMoves(ctx context.Context, operator *client.Client) (firstAt, lastAt time.Duration, err error) {
	query := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{Cached: true}}}
	movedCount := 0
	for time.Since(t.startTime) < growthDuration && load.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)) {
		response, err := operator.Admin(ctx, query)
		if err != nil {
			return 0, 0, err
		}
		count, isMoving := 0, false
		for _, namespace := range response.GetDirectory().GetNamespaces() {
			if isMoving = isMoving || namespace.Move != nil; namespace.Imported {
				count++
			}
			if namespace.Imported && strings.HasPrefix(namespace.Name, bystanderPrefix) {
				return 0, 0, fmt.Errorf("expected namespace %s to stay in its group", namespace.Name)
			}
		}
		if isMoving || count != movedCount {
			if movedCount, lastAt = count, time.Since(t.startTime); firstAt == 0 {
				firstAt = lastAt
			}
		}
	}
	if t.outcome.RecordValue("moved namespaces", float64(movedCount)); movedCount == 0 {
		return 0, 0, errors.New("expected the cluster to move namespaces to the added group")
	}
	return firstAt, lastAt, nil
}

// probeGroup returns the latencies of acquires in new namespaces of group, indexed by
// their offset in units of bystanderInterval. A failure counts as growthDuration.
func (t *trial) probeGroup(ctx context.Context, operator *client.Client, session *client.Session, group string) ([]time.Duration, error) {
	getNamespace := func(index int) string { return fmt.Sprint(bystanderPrefix, group, "-", index%bystanderCount) }
	if err := load.RunConcurrently(ctx, bystanderCount, bystanderCount, func(ctx context.Context, index int) error {
		creation := &meridianv1.CreateNamespace{Name: getNamespace(index), Group: group}
		return harness.WaitUntil(ctx, "group "+group+" accepts a namespace", func(ctx context.Context) (bool, error) {
			_, err := operator.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
			return true, err
		})
	}); err != nil {
		return nil, err
	}
	latencies := make([]time.Duration, growthDuration/bystanderInterval)
	var calls sync.WaitGroup
	for index := int(time.Since(t.startTime) / bystanderInterval); index < len(latencies); index++ {
		t.sleepUntil(ctx, time.Duration(index)*bystanderInterval)
		sentAt := time.Now()
		calls.Add(1)
		session.TryAcquireAsync(ctx, fmt.Sprint(getNamespace(index), "/", index), func(grant *client.Grant, err error) {
			defer calls.Done()
			if latencies[index] = growthDuration; err == nil {
				latencies[index] = time.Since(sentAt)
				grant.ReleaseAsync(nil)
			}
		})
	}
	calls.Wait()
	return latencies, nil
}

// recordBystander takes the result of probeGroup, and the period of the moves.
func (t *trial) recordBystander(role string, latencies []time.Duration, from, to time.Duration) {
	during := slices.Sorted(slices.Values(latencies[from/bystanderInterval : min(int(to/bystanderInterval)+1, len(latencies))]))
	t.outcome.ExpectAtMost("p99 of another namespace of the "+role+", ms", toMilliseconds(during[len(during)*99/100]), maxGrowthP99)
	t.outcome.RecordValue("its maximum at the "+role+", ms", toMilliseconds(during[len(during)-1]))
}
