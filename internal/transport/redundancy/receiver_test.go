package redundancy

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// The envelopes of two processes of a peer arrive on TCP, and some of their copies
// several times, all in any order.
func TestAnyArrivalOrderDeliversEachEnvelopeOnce(t *testing.T) {
	const envelopeCount = 120
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
		r := &receiver{isOrdered: seed%2 == 0}
		senders := []*sendBuffer{{firstSequence: 1 << 40}, {firstSequence: 1 << 30}}
		var arrivals []func()
		for id := range uint64(envelopeCount) {
			batch := &peerpb.Batch{Id: id, Segments: make([]byte, random.IntN(3*fragmentSize))}
			sender, envelope := senders[id%2], &peerpb.Envelope{Body: &peerpb.Envelope_Batch{Batch: batch}}
			if random.IntN(10) == 0 {
				sender.dropOlder(now.Add(time.Second))
			}
			sender.addEnvelope(envelope, now)
			arrivals = append(arrivals, func() { r.addEnvelope(envelope, random.IntN(4) > 0, now) })
			for fragment := sender.takeFragment(directRoute, now); fragment != nil; fragment = sender.takeFragment(directRoute, now) {
				for range random.IntN(4) {
					arrivals = append(arrivals, func() { require.NoError(t, r.addFragment(fragment, now)) })
				}
			}
		}
		maxDisplacement := 1 << random.IntN(10)
		for i := range arrivals {
			j := i + random.IntN(min(maxDisplacement, len(arrivals)-i))
			arrivals[i], arrivals[j] = arrivals[j], arrivals[i]
			arrivals[i]()
			if now = now.Add(10 * time.Millisecond); random.IntN(10) == 0 {
				r.runTimers(now)
			}
		}
		r.runTimers(now.Add(maxReorderDelay))
		isDelivered := map[uint64]bool{}
		for _, envelope := range r.ready {
			isDelivered[envelope.GetBatch().Id] = true
		}
		require.Len(t, r.ready, envelopeCount, "seed %d", seed)
		require.Len(t, isDelivered, envelopeCount, "seed %d", seed)
	}
}

func TestIncompleteEnvelopesTakeBoundedMemory(t *testing.T) {
	var r receiver
	for index := range uint32(200) {
		predecessorCount := index % 40
		require.NoError(t, r.addFragment(&peerpb.Fragment{
			Sequence: uint64(index/40)<<32 + uint64(predecessorCount), PredecessorCount: predecessorCount, Size: 1 << 20, Data: make([]byte, fragmentSize),
		}, time.Unix(1e9, 0)))
	}
	allocatedSize := 0
	for _, w := range r.windows {
		for _, a := range w.held {
			allocatedSize += cap(a.encoding)
		}
	}
	require.LessOrEqual(t, allocatedSize, maxWindowCount*maxHeldSize)
}
