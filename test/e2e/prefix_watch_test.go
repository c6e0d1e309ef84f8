package e2e

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

var prefixFollowerCount = flag.Int("prefix-followers", 2, "the number of followers in TestPrefixWatch")

const (
	watchedPrefix = "sa-east/books/"
	// followerRegion is 250 ms from the owner, and 215 ms after the move.
	followerRegion       = "ap-southeast"
	watchedElectionCount = 12_000
	timestampSize        = 8
)

// prefixFollower stores only tokens, so that a thousand of them fit in one process.
type prefixFollower struct {
	mutex        sync.Mutex
	tokens       [watchedElectionCount]int64
	isCurrent    bool
	restartCount int
	revision     int64
	// maxLag is the longest time from a proclamation to its arrival.
	maxLag time.Duration
}

func (c *testCluster) startPrefixFollower(connection *client.Client) *prefixFollower {
	f := &prefixFollower{}
	ctx, cancel := context.WithCancel(c.ctx)
	var watch sync.WaitGroup
	watch.Go(func() {
		for update, err := range connection.WatchPrefix(ctx, watchedPrefix, client.WithWaitForAvailability()) {
			if ctx.Err() == nil && assert.NoError(c.t, err) {
				f.applyUpdate(c.t, update)
			}
		}
	})
	c.t.Cleanup(watch.Wait)
	c.t.Cleanup(cancel)
	return f
}

func (f *prefixFollower) applyUpdate(t *testing.T, update *client.PrefixUpdate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	assert.GreaterOrEqual(t, update.Revision, f.revision)
	if f.revision, f.isCurrent = update.Revision, update.Complete && !update.Stale; update.Restart {
		clear(f.tokens[:])
		f.restartCount++
	}
	now := time.Now()
	for _, state := range update.Locks {
		if len(state.Value) == timestampSize {
			f.maxLag = max(f.maxLag, now.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(state.Value)))))
		}
		index, err := strconv.Atoi(strings.TrimPrefix(state.Name, "books/"))
		if err != nil || state.Held && state.Token < f.tokens[index] {
			t.Errorf("state {%v} is outside the prefix, or precedes token %d", state, f.tokens[index])
		}
		f.tokens[index] = state.Token
	}
}

// waitForPrefixTables waits until every follower shows exactly grants, where nil is a vacancy.
func waitForPrefixTables(t *testing.T, step string, followers []*prefixFollower, grants []*client.Grant) {
	t.Helper()
	var expectedTokens [watchedElectionCount]int64
	for index, grant := range grants {
		if grant != nil {
			expectedTokens[index] = grant.Token()
		}
	}
	start := time.Now()
	waitUntil(t, func(t *assert.CollectT) {
		followers = slices.DeleteFunc(slices.Clone(followers), func(f *prefixFollower) bool {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return f.isCurrent && f.tokens == expectedTokens
		})
		staleCount := len(followers)
		require.Zero(t, staleCount, "followers have a wrong table after: %s", step)
	})
	t.Logf("%s: every table is current after %s", step, time.Since(start).Round(time.Millisecond))
}

// startProclaiming makes each of grants proclaim the time once a second, until the returned function is called.
func (c *testCluster) startProclaiming(grants []*client.Grant) (stop func()) {
	var (
		leaders sync.WaitGroup
		count   atomic.Int64
	)
	ctx, cancel := context.WithCancel(c.ctx)
	start := time.Now()
	for index, grant := range grants {
		leaders.Go(func() {
			for dueAt := start.Add(time.Second * time.Duration(index) / time.Duration(len(grants))); ; {
				if time.Sleep(time.Until(dueAt)); ctx.Err() != nil {
					return
				}
				dueAt = time.Now().Add(time.Second)
				err := (&client.Leadership{Grant: grant}).Proclaim(c.ctx, binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())))
				if !errors.Is(err, client.ErrUnavailable) && assert.NoError(c.t, err) {
					count.Add(1)
				}
			}
		})
	}
	waitUntil(c.t, func(t *assert.CollectT) { require.Greater(t, count.Load(), int64(3*len(grants))) })
	return func() {
		cancel()
		c.t.Logf("%.0f proclamations per second", float64(count.Load())/time.Since(start).Seconds())
		leaders.Wait()
	}
}

func TestPrefixWatch(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, followerRegion, saEast}})
	session, grants := c.newSession(usEast), make([]*client.Grant, watchedElectionCount)
	campaign := func(index int) (err error) {
		grants[index], err = session.Acquire(c.ctx, fmt.Sprint(watchedPrefix, index), client.WithValue([]byte("10.0.0.1:9000")), client.WithWaitForAvailability())
		return err
	}
	// replaceLeaders leaves one election vacant, and gives the next one a new term.
	replaceLeaders := func(index int) {
		require.NoError(t, grants[index].Release(c.ctx))
		require.NoError(t, grants[index+1].Release(c.ctx))
		require.NoError(t, campaign(index+1))
		grants[index] = nil
	}
	runConcurrently(t, len(grants), campaign)
	c.acquireLock(usEast, "sa-east/outside")

	connections := make([]*client.Client, *prefixFollowerCount)
	for index := range connections {
		connections[index] = c.newClient(fmt.Sprint(followerRegion, "-", 1+index%3)) // A change of gateway would restart the watch.
	}
	var followers []*prefixFollower
	for _, connection := range connections {
		followers = append(followers, c.startPrefixFollower(connection))
	}
	requireRestarts := func(check require.ComparisonAssertionFunc) {
		for _, f := range followers {
			f.mutex.Lock()
			restartCount := f.restartCount
			f.mutex.Unlock()
			check(t, restartCount, 1)
		}
	}
	waitForPrefixTables(t, "first state", followers, grants)
	replaceLeaders(0)
	waitForPrefixTables(t, "change", followers, grants)

	stopProclaiming := c.startProclaiming(grants[10:])
	replaceLeaders(8)
	waitForPrefixTables(t, "change among busy elections", followers, grants)
	var maxLag time.Duration
	for _, f := range followers {
		f.mutex.Lock()
		maxLag = max(maxLag, f.maxLag)
		f.mutex.Unlock()
	}
	t.Logf("the slowest proclamation reached a follower after %s", maxLag.Round(time.Millisecond))

	require.NoError(t, c.Kill(c.findLeader(saEast)))
	replaceLeaders(2)
	waitForPrefixTables(t, "leader kill", followers, grants)

	c.newCLI(usEast).runCommand("namespace", "move", saEast, "--to", usEast)
	replaceLeaders(4)
	waitForPrefixTables(t, "move", followers, grants)
	stopProclaiming()
	requireRestarts(require.Equal)

	require.NoError(t, c.Kill(followerRegion+"-1", followerRegion+"-2", followerRegion+"-3"))
	replaceLeaders(6)
	require.NoError(t, c.StartNodes(c.ctx, followerRegion))
	waitForPrefixTables(t, "gateway loss", followers, grants)
	requireRestarts(require.Greater)

	require.NoError(t, session.Close(c.ctx))
	waitForPrefixTables(t, "session close", followers, nil)
	c.runStep("command line and HTTP", testPrefixWatchCommandAndHTTP)
}

func testPrefixWatchCommandAndHTTP(t *testing.T, c *testCluster) {
	grant, cli := c.acquireLock(usEast, "us-east/jobs/a"), c.newCLI(usEast)
	text, lines := cli.startCommand("watch", "--prefix", "us-east/jobs/"), cli.startCommand("watch", "--prefix", "--json", "us-east/")
	text.waitForLine(fmt.Sprintf("us-east/jobs/a held token=%d .*", grant.Token()))
	text.waitForLine(`complete revision=\d+`)
	lines.waitForLine(`{"restart":true,.*"us-east/jobs/a".*"complete":true.*`)
	_, err := startHTTPStream(t, c.getSettings(usEast), false, "/v1/watch-prefix?prefix=us-east/jobs/", `"name":"jobs/a"`)
	require.NoError(t, err)
	require.NoError(t, grant.Release(c.ctx))
	text.waitForLine("us-east/jobs/a free")

	remoteCLI := c.newCLI(saEast)
	remotePrefix, remoteLock := remoteCLI.startCommand("watch", "--prefix", "us-east/jobs/"), remoteCLI.startCommand("watch", "us-east/jobs/a")
	remotePrefix.waitForLine(`complete revision=\d+`)
	remoteLock.waitForLine("us-east/jobs/a free .*")
	require.NoError(t, c.Partition(saEast))
	grant = c.acquireLock(usEast, "us-east/jobs/a")
	remotePrefix.waitForLine("stale")
	remoteLock.waitForLine("us-east/jobs/a free .* stale")
	c.Heal()
	remotePrefix.waitForLine(fmt.Sprintf("us-east/jobs/a held token=%d .*", grant.Token()))
	remoteLock.waitForLine(fmt.Sprintf("us-east/jobs/a held token=%d .* region=us-east identity=\"dev\" for=\\S+", grant.Token()))
}
