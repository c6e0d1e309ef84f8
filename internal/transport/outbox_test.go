package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestOutboxJoinsWritesAndKeepsTheirOrder(t *testing.T) {
	t.Parallel()
	const messageCount, messagesPerFlush = 1000, 50
	nodes := newCluster(t, "a1", "a2", "a3", "a4")
	sender, receivers := nodes[0], nodes[1:]
	var deliveredCount atomic.Int64
	for _, receiver := range receivers {
		var lastID atomic.Uint64
		receiver.options.Deliver = func(envelope *peerpb.Envelope) {
			assert.Less(t, lastID.Swap(envelope.GetBatch().Id), envelope.GetBatch().Id)
			deliveredCount.Add(1)
		}
	}
	startNodes(t, nodes...)
	outbox, sentCount := sender.NewOutbox(), int64(0)
	sendToAll := func(send func(*peerpb.Envelope)) {
		for _, receiver := range receivers {
			send(newEnvelope("a1", receiver.name, dataLane, nil))
			sentCount++
		}
	}
	waitForDelivery := func() { polltest.WaitUntil(t, testTimeout, func() bool { return deliveredCount.Load() == sentCount }) }
	sendToAll(sender.Send)
	waitForDelivery()

	for range messageCount / messagesPerFlush {
		sendToAll(sender.Send)
		for range messagesPerFlush {
			sendToAll(outbox.Add)
		}
		outbox.Flush()
	}
	waitForDelivery()
	require.Less(t, sender.counters.writes.Load(), uint64(sentCount/4))
}
