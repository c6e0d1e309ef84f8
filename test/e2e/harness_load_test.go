package e2e

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/exclusion"
)

const (
	workersPerRegion = 2
	// holdDuration is the window in which a second holder would be detected.
	holdDuration = 20 * time.Millisecond
)

// grantChecker passes the grants of one lock to a monitor from several goroutines.
type grantChecker struct {
	mutex   sync.Mutex
	monitor exclusion.Monitor
}

func (g *grantChecker) recordGrant(t assert.TestingT, grant *client.Grant) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !grant.Valid() {
		return // Its successor may already be recorded.
	}
	assert.Positive(t, grant.Token())
	if previous, kind := g.monitor.CheckGrant(grant); previous != nil {
		t.Errorf("%s: token %d follows token %d", kind, grant.Token(), previous.Token())
	}
}

// checkedLoad contends for one lock of a namespace, and holds another throughout.
type checkedLoad struct {
	cluster     *testCluster
	checker     grantChecker
	cycleCounts []atomic.Int64
	lostCount   atomic.Int64
	reader      *client.Client
	heldPath    string
	heldGrant   *client.Grant
}

// startLoad runs workers in each of regions until the test ends.
func (c *testCluster) startLoad(namespace string, regions ...string) *checkedLoad {
	c.t.Helper()
	load := &checkedLoad{
		cluster: c, cycleCounts: make([]atomic.Int64, workersPerRegion*len(regions)),
		reader: c.newClient(regions[0]), heldPath: namespace + "/load/held",
	}
	load.heldGrant = c.acquireLock(regions[0], load.heldPath)
	for index := range load.cycleCounts {
		session := c.newSession(regions[index%len(regions)])
		var worker sync.WaitGroup
		worker.Go(func() { load.runWorker(session, namespace+"/load/contended", &load.cycleCounts[index]) })
		c.t.Cleanup(worker.Wait)
	}
	load.waitForProgress()
	return load
}

func (l *checkedLoad) runWorker(session *client.Session, path string, cycleCount *atomic.Int64) {
	ctx := l.cluster.ctx
	for {
		grant, err := session.Acquire(ctx, path, client.WithWaitForAvailability())
		if err == nil {
			l.checker.recordGrant(l.cluster.t, grant)
			time.Sleep(holdDuration)
			err = grant.Release(ctx)
		}
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			cycleCount.Add(1)
		case errors.Is(err, client.ErrLockLost):
			l.lostCount.Add(1)
		case !errors.Is(err, client.ErrUnavailable):
			l.cluster.t.Errorf("unexpected error for lock %s: %v", path, err)
			return
		}
	}
}

// waitForProgress waits until every worker has completed a cycle that began
// after this call.
func (l *checkedLoad) waitForProgress() {
	l.cluster.t.Helper()
	expectedCounts := make([]int64, len(l.cycleCounts))
	for index := range expectedCounts {
		expectedCounts[index] = l.cycleCounts[index].Load() + 2
	}
	waitUntil(l.cluster.t, func(t *assert.CollectT) {
		for index, expectedCount := range expectedCounts {
			require.GreaterOrEqual(t, l.cycleCounts[index].Load(), expectedCount, "cycle count of worker %d", index)
		}
	})
}

// requireNoLockLost requires progress, and that no grant has been lost so far.
func (l *checkedLoad) requireNoLockLost() {
	t := l.cluster.t
	t.Helper()
	l.waitForProgress()
	require.NoError(t, context.Cause(l.heldGrant.Context()))
	_, err := l.reader.ValidateToken(l.cluster.ctx, l.heldPath, l.heldGrant.Token(), client.WithWaitForAvailability())
	require.NoError(t, err)
	require.Zero(t, l.lostCount.Load(), "number of lost grants")
}

// requireLeasesRenewed checks the loads for longer than a delegation lasts.
func (c *testCluster) requireLeasesRenewed(loads ...*checkedLoad) {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < c.Config().Timing.DelegationDuration*3/2; {
		for _, load := range loads {
			load.requireNoLockLost()
		}
	}
}
