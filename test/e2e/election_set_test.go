package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

// electionFleet checks that the work of an election never overlaps, and that no term is lost.
type electionFleet struct {
	cluster   *testCluster
	set       string
	elections []string

	mutex sync.Mutex
	// leaders maps an election to the label of the instance that works on it.
	leaders   map[string]string
	tokens    map[string]int64
	termCount int
}

func (c *testCluster) newElectionFleet(set string, electionCount, nameLength int) *electionFleet {
	f := &electionFleet{cluster: c, set: set, leaders: map[string]string{}, tokens: map[string]int64{}}
	for index := range electionCount {
		f.elections = append(f.elections, fmt.Sprintf("%0*d", nameLength, index))
	}
	return f
}

func (f *electionFleet) startInstance(region, label string) (stop func()) {
	t, connection := f.cluster.t, f.cluster.newClient(region)
	config := client.ElectorConfig{Set: f.set, Elections: f.elections, Label: label, PreferredRegion: usEast, Value: []byte(label)}
	config.Lead = func(ctx context.Context, election string, leadership *client.Leadership) {
		f.mutex.Lock()
		assert.Empty(t, f.leaders[election], "the previous leader of %s still works", election)
		assert.Greater(t, leadership.Token(), f.tokens[election])
		f.leaders[election], f.tokens[election] = label, leadership.Token()
		f.termCount++
		f.mutex.Unlock()

		<-ctx.Done()
		time.Sleep(holdDuration)
		assert.ErrorIs(t, context.Cause(ctx), client.ErrHandover)
		assert.True(t, leadership.Valid(), "the term must last until its work has stopped")
		f.mutex.Lock()
		delete(f.leaders, election)
		f.mutex.Unlock()
	}
	ctx, cancel := context.WithCancel(f.cluster.ctx)
	var elector sync.WaitGroup
	elector.Go(func() { assert.NoError(t, connection.RunElector(ctx, config)) })
	stop = func() {
		cancel()
		elector.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// waitForLoads returns the number of terms that have started since its last call.
func (f *electionFleet) waitForLoads(expectedLoads map[string]int) (termCount int) {
	f.cluster.t.Helper()
	waitUntil(f.cluster.t, func(t *assert.CollectT) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		loads := map[string]int{}
		for _, label := range f.leaders {
			loads[label]++
		}
		require.Equal(t, expectedLoads, loads)
		termCount, f.termCount = f.termCount, 0
	})
	return termCount
}

func TestElectionSets(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	c.runStep("bad configuration", testBadElectorConfiguration)
	c.runStep("longest list of elections", func(_ *testing.T, c *testCluster) {
		const nameLength = 500
		f := c.newElectionFleet("us-east/long", protocol.MaxElectionListSize/nameLength, nameLength)
		f.startInstance(euCentral, "a")
		f.waitForLoads(map[string]int{"a": len(f.elections)})
	})
	c.runStep("leader kill and move", testElectionSetThroughLeaderKillAndMove)
}

func testElectionSetThroughLeaderKillAndMove(t *testing.T, c *testCluster) {
	f := c.newElectionFleet("us-east/books", 24, 2)
	f.startInstance(saEast, "remote")
	f.waitForLoads(map[string]int{"remote": 24})
	stopA := f.startInstance(usEast, "a")
	f.waitForLoads(map[string]int{"a": 24})
	stopB := f.startInstance(usEast, "b")
	require.Equal(t, 12, f.waitForLoads(map[string]int{"a": 12, "b": 12}))

	require.NoError(t, c.Kill(c.findLeader(usEast)))
	stopC := f.startInstance(usEast, "c")
	require.Equal(t, 8, f.waitForLoads(map[string]int{"a": 8, "b": 8, "c": 8}))

	c.newCLI(euCentral).runCommand("namespace", "move", usEast, "--to", euCentral)
	stopD := f.startInstance(usEast, "d")
	require.Equal(t, 6, f.waitForLoads(map[string]int{"a": 6, "b": 6, "c": 6, "d": 6}))
	stopA()
	require.Equal(t, 6, f.waitForLoads(map[string]int{"b": 8, "c": 8, "d": 8}))

	stopB()
	stopC()
	stopD()
	f.waitForLoads(map[string]int{"remote": 24})
	state, err := c.newClient(euCentral).Get(c.ctx, "us-east/books/07")
	require.NoError(t, err)
	require.Equal(t, "remote", string(state.Value))
}

func testBadElectorConfiguration(t *testing.T, c *testCluster) {
	connection := c.newClient(usEast)
	for expectedError, edit := range map[string]func(*client.ElectorConfig){
		"at least one election": func(config *client.ElectorConfig) { config.Elections = nil },
		"control characters":    func(config *client.ElectorConfig) { config.Elections = []string{"a\n"} },
		"label":                 func(config *client.ElectorConfig) { config.Label = "" },
		"Lead must be set":      func(config *client.ElectorConfig) { config.Lead = nil },
		"weight (2000000)":      func(config *client.ElectorConfig) { config.Weight = 2_000_000 },
		"not found":             func(config *client.ElectorConfig) { config.Set = "absent/set" },
		"delegation duration":   func(config *client.ElectorConfig) { config.TTL = time.Hour },
	} {
		config := client.ElectorConfig{Set: "us-east/bad", Elections: []string{"a"}, Label: "a", Lead: func(context.Context, string, *client.Leadership) {}}
		edit(&config)
		require.ErrorContains(t, connection.RunElector(c.ctx, config), expectedError)
	}
}
