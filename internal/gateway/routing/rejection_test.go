package routing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// pipeliningClient releases each grant, and stops acquiring after a rejection, as the real clients do.
// Its times count from the start of the test.
type pipeliningClient struct {
	connection *Connection
	// unreadFrames are in the socket.
	unreadFrames                                   []sentFrame
	throttledFrom, throttledUntil, readPausedUntil time.Duration
	hasRejection                                   bool
}

type sentFrame struct {
	items  []byte
	sentAt time.Duration
}

// Each step is one millisecond. The gateway pauses its reads as the real one does.
func TestOverloadIsRejectedWithin100Milliseconds(t *testing.T) {
	const (
		step, duration, maxDelay = time.Millisecond, time.Second, 100 * time.Millisecond
		// The clients offer 2.4 million acquires per second to one gateway, and the leader takes 200,000 and their releases.
		clientCount, frameRequestCount, capacityPerStep = 48, 50, 400
		// A rejection takes responseDelay to stop its client.
		responseDelay = 10 * time.Millisecond
		// Each client also stalls now and then, and then sends its overdue frames together.
		stallInterval, stallFrameCount = 500 * time.Millisecond, 50
	)
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	f.advanceClock(leaderQueryInterval)
	delete(f.leaders, "east-1")
	f.receiveLeaderInfo(&peerpb.LeaderInfo{IsShared: true})
	identity, startedAt := access.NewController(f.config, true).GetIdentity("bulk"), time.Now()
	request := newAcquire("east")
	request.Id, request.Name = 1<<20, "a-lock-with-a-name-of-the-usual-length"
	item := protocol.AppendItem(nil, request)
	frame := slices.Repeat(item, frameRequestCount)
	request.Operation, request.Token = meridianv1.Operation_OPERATION_RELEASE, 1
	release := protocol.AppendItem(nil, request)
	clients := make([]pipeliningClient, clientCount)
	for index := range clients {
		c := &clients[index]
		c.connection = f.router.NewConnection(ConnectionOptions{Identity: identity.ID, Deliver: func([]byte) { c.hasRejection = true }})
	}

	var (
		batches               []*peerpb.Envelope
		credit, rejectedCount int
		longestDelay          time.Duration
	)
	for now := time.Duration(0); now < duration; now += step {
		for index := range clients {
			c := &clients[index]
			if now < c.throttledFrom || now >= c.throttledUntil {
				c.unreadFrames = append(c.unreadFrames, sentFrame{frame, now})
				if random.Int64N(int64(stallInterval/step)) == 0 {
					c.unreadFrames = append(c.unreadFrames, slices.Repeat([]sentFrame{{frame, now}}, stallFrameCount)...)
				}
			}
			for ; len(c.unreadFrames) > 0 && now >= c.readPausedUntil; c.unreadFrames = c.unreadFrames[1:] {
				c.hasRejection = false
				require.NoError(t, f.router.SubmitFrame(c.connection, c.unreadFrames[0].items))
				if c.hasRejection {
					rejectedCount++
					longestDelay = max(longestDelay, now-c.unreadFrames[0].sentAt)
					if retryAfter := flowcontrol.MinRetryDelay; now >= c.throttledUntil {
						c.throttledFrom = now + responseDelay
						c.throttledUntil = c.throttledFrom + retryAfter/2 + time.Duration(random.Int64N(int64(retryAfter/2)))
					}
				}
				if cost := c.connection.TakeLocalCost(); cost > 0 {
					c.readPausedUntil = now + identity.ChargeLocalCost(cost, startedAt.Add(now))
				}
			}
		}
		f.router.Flush()
		batches, credit = append(batches, f.takeBatches()...), credit+capacityPerStep*len(item)
		for ; len(batches) > 0 && credit > 0; batches = batches[1:] {
			credit -= len(batches[0].GetBatch().Segments)
			for segment, rest, err := protocol.CutSegment(batches[0].GetBatch().Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
				c := &clients[slices.IndexFunc(clients, func(c pipeliningClient) bool { return c.connection.id == segment.Connection })]
				c.unreadFrames = append(c.unreadFrames, sentFrame{slices.Repeat(release, bytes.Count(segment.Items, item)), now})
			}
			f.sendOutcome(batches[0], peerpb.BatchOutcome_BATCH_OUTCOME_ANSWERED)
		}
		if now%actor.TickInterval == 0 {
			f.advanceClock(actor.TickInterval)
		}
	}
	require.LessOrEqual(t, longestDelay, maxDelay)
	require.Greater(t, rejectedCount, 100, "the group is overloaded")
	require.LessOrEqual(t, credit, 0, "the leader is never idle")
}
