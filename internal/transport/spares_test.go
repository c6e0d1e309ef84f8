package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func (l *link) isConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection != nil
}

// stallWriter keeps the link's connection from writing, and the link from replacing it, until resume is called.
func (l *link) stallWriter(t *testing.T) (resume func()) {
	var stalled *connection
	polltest.WaitUntil(t, testTimeout, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.connection != nil && l.connection.isIdle && !l.dialer.isHandshaking {
			stalled, l.connection.isIdle, l.dialer.isHandshaking = l.connection, false, true
		}
		return stalled != nil
	})
	resume = func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if stalled != nil {
			stalled.isIdle, l.dialer.isHandshaking = true, false
			stalled.hasWork.Signal()
			stalled = nil
		}
	}
	t.Cleanup(resume)
	return resume
}

func TestSpareConnectionsBypassAStalledOneWithoutUDP(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "b1")
	sender, receiver := nodes[0], nodes[1]
	destination := sender.findPeer(receiver.name)
	polltest.WaitUntil(t, testTimeout, func() bool {
		sender.sendData(receiver, controlLane, nil)
		return !slices.ContainsFunc(destination.spares.links[:], func(l *link) bool { return !l.isConnected() })
	})

	resume := destination.links[controlLane].stallWriter(t)
	retryUntilDelivered(t, sender, receiver, controlLane)
	resume()
	receiver.waitForEnvelopes(t, sender.sendData(receiver, controlLane, nil))
	require.Zero(t, receiver.duplicateCount.Load())
}

func TestLinkWithUDPHasNoSpareConnections(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, "a1", "b1")
	startNodes(t, nodes...)
	destination := nodes[0].newPeer(&nodes[0].options.Config.Nodes[1])
	control, now := destination.links[controlLane], time.Now()
	control.connection, control.lastSentAt = newConnection(control, nil, diallerSignals), now
	destination.sessions.outgoing.Store(&session{})
	destination.spares.runTimers(control, now)
	destination.spares.runTimers(control, now.Add(2*sessionTimeout))
	require.False(t, destination.spares.isCopying.Load())
	require.Zero(t, destination.spares.links[0].lastUsedAt)
}
