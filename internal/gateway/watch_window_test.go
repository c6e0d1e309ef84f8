package gateway

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestWatchWindowFollowsTheRateOfTheConnection(t *testing.T) {
	const stateSize, tickInterval, ticksPerSecond = 1000, 20 * time.Millisecond, 50
	for _, bytesPerSecond := range []int{32_000, 500_000, 20_000_000} {
		var window watchWindow
		now, pendingSize, receivedSize := time.Now(), 0, 0
		for range 10 * ticksPerSecond {
			for !window.isFull(pendingSize, now) {
				pendingSize, window.pendingSize = pendingSize+stateSize, window.pendingSize+stateSize
			}
			require.Less(t, pendingSize, bytesPerSecond*11/10)
			size := min(pendingSize, bytesPerSecond/ticksPerSecond)
			now, pendingSize, receivedSize = now.Add(tickInterval), pendingSize-size, receivedSize+size
		}
		require.InEpsilon(t, 10*bytesPerSecond, receivedSize, 0.02)
	}
}

func TestWatchSkipsStatesBeforeTheSocketBufferIsFull(t *testing.T) {
	const stateCount, valueSize = 250, 4000
	f := startFixture(t, testTimeout)
	client := f.connect("worker")
	require.NoError(t, client.conn.(*tls.Conn).NetConn().(*net.TCPConn).SetReadBuffer(64<<10))
	watch := newRequest(meridianv1.Operation_OPERATION_WATCH, 0)
	client.call(watch)
	for token := range int64(stateCount) {
		state := &meridianv1.LockState{Name: watch.Name, Held: true, Token: token + 1, Revision: token + 1, Value: make([]byte, valueSize)}
		change := &peerpb.LockChange{Namespace: watch.Namespace, Sequence: uint64(token + 1), State: state}
		f.loop.Deliver(&peerpb.Envelope{From: testNode, Body: &peerpb.Envelope_BatchReply{BatchReply: &peerpb.BatchReply{Changes: []*peerpb.LockChange{change}}}})
		time.Sleep(2 * time.Millisecond)
	}
	responseCount := 1
	for client.receiveResponse().State.GetToken() != stateCount {
		responseCount++
	}
	require.Less(t, responseCount, stateCount/2)
}
