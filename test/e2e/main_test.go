// Package e2e tests clusters of real processes through the meridian command and
// the Go client. A failed test keeps its cluster's directory and logs the path.
package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

const (
	// stepTimeout bounds one command or wait, on a loaded machine too.
	stepTimeout = 90 * time.Second
	// testTimeout bounds the client calls of one test.
	testTimeout  = 5 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// meridianBinary is built once for all tests.
var meridianBinary string

// nodeCapacity bounds the number of running nodes. A five-region cluster needs
// 2 CPUs to itself. The upper bound limits the file descriptors of the in-process
// WAN emulators.
var nodeCapacity = semaphore.NewWeighted(int64(min(max(24, 8*runtime.GOMAXPROCS(0)), 128)))

func TestMain(m *testing.M) {
	// nodeCapacity limits concurrency instead. The command line still overrides this.
	_ = flag.Set("test.parallel", "256")
	flag.Parse()
	if testing.Short() {
		return
	}
	outputDirectory, err := os.MkdirTemp("", "meridian-e2e-binary")
	if err == nil {
		defer os.RemoveAll(outputDirectory)
		meridianBinary, err = devcluster.BuildBinary(context.Background(), outputDirectory)
	}
	if err != nil {
		panic(fmt.Errorf("build the meridian command: %w", err))
	}
	m.Run()
}

// reserveNodes makes t parallel, and waits until it may run a cluster of
// regionCount regions.
func reserveNodes(t *testing.T, regionCount int) {
	t.Parallel()
	time.Sleep(pollInterval) // The callers of startClusterFirst queue meanwhile.
	acquireNodeCapacity(t, regionCount)
}

// acquireNodeCapacity must follow t.Parallel. A paused test that held capacity could block the test that it waits for.
func acquireNodeCapacity(t *testing.T, regionCount int) {
	const nodesPerRegion, witnessCount = 4, 2
	nodeCount := int64(nodesPerRegion*regionCount + witnessCount)
	require.NoError(t, nodeCapacity.Acquire(t.Context(), nodeCount))
	t.Cleanup(func() { nodeCapacity.Release(nodeCount) })
}

var createDataDirectory = clustertest.CreateDataDirectory

// waitUntil calls check until its assertions pass.
func waitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, stepTimeout, pollInterval)
}

// receiveValue returns the next value of channel.
func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(stepTimeout):
		t.Fatalf("received no %T within %s", value, stepTimeout)
	}
	return value
}

func readFile(t require.TestingT, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}
