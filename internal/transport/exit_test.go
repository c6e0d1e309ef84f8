package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestExitIsReportedOnlyForAStoppedNodeOfTheRegion(t *testing.T) {
	nodes := newCluster(t, "a1", "a2", "a3", "b1")
	observer, stopped, running, remote := nodes[0], nodes[1], nodes[2], nodes[3]
	var exits sync.Map
	observer.options.ReportExit = func(node string) { exits.Store(node, true) }
	isReported := func(n *testNode) bool {
		_, isStored := exits.Load(n.name)
		return isStored
	}
	startNodes(t, nodes...)
	for _, peer := range nodes[1:] {
		peer.waitForEnvelopes(t, observer.sendData(peer, dataLane, nil))
	}
	time.Sleep(minDialBackoff)

	broken := observer.findPeer(running.name).links[dataLane]
	broken.mutex.Lock()
	stream := broken.connection.stream
	broken.mutex.Unlock()
	stream.close()
	remote.stopTransport()
	stopped.stopTransport()
	polltest.WaitUntil(t, testTimeout, func() bool { return isReported(stopped) })
	time.Sleep(2 * maintenanceInterval)
	require.False(t, isReported(running) || isReported(remote))
}
