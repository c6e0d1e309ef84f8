package load

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/cinderholt/meridian/bench/internal/checker"
)

const (
	// sharedKeyCount is the number of keys in each namespace that all workers use.
	sharedKeyCount = 256
	// maxFleetHistoryLength bounds the tries of shared keys by all workers in one
	// run, and so the size of their result files.
	maxFleetHistoryLength = 3_000_000
)

// key is a lock and the state of its checker.
type key struct {
	path     string
	checker  *checker.Lock
	isShared bool
}

// keyRange is a set of keys that differ in a numeric suffix.
type keyRange struct {
	prefix   string
	checkers []checker.Lock
	isShared bool
}

func (r *keyRange) drawKey(skew float64) key {
	index := selectSkewedIndex(rand.Float64(), skew, len(r.checkers))
	path := strconv.AppendInt(append(make([]byte, 0, 96), r.prefix...), int64(index), 10)
	return key{string(path), &r.checkers[index], r.isShared}
}

// keySpace holds the keys of one run, by namespace index.
type keySpace struct {
	private, shared   []keyRange
	skew, sharedShare float64
	// historyBudget is what remains of this worker's part of maxFleetHistoryLength.
	historyBudget atomic.Int64
}

func newKeySpace(worker *Worker, traffic Traffic) *keySpace {
	expectedTryCount := traffic.Rate / 2 * (traffic.Warmup + traffic.Duration).Seconds()
	space := &keySpace{
		private: make([]keyRange, len(worker.namespaces)), shared: make([]keyRange, len(worker.namespaces)),
		skew: traffic.KeySkew, sharedShare: min(traffic.SharedKeyShare, maxFleetHistoryLength/max(expectedTryCount, 1)),
	}
	for _, region := range worker.regions {
		space.historyBudget.Add(int64(maxFleetHistoryLength * worker.getTrafficShare(traffic, region)))
		for _, session := range region.sessions {
			if index := session.namespaceIndex; space.private[index].checkers == nil {
				namespace := worker.namespaces[index]
				space.private[index] = keyRange{namespace + "/" + worker.keyPrefix + "-", make([]checker.Lock, traffic.KeyCount), false}
				space.shared[index] = keyRange{namespace + "/shared-", make([]checker.Lock, sharedKeyCount), true}
			}
		}
	}
	return space
}

// drawKey returns the key for a cycle's first try.
func (s *keySpace) drawKey(namespaceIndex int) key {
	if rand.Float64() < s.sharedShare && s.historyBudget.Add(-1) >= 0 {
		return s.shared[namespaceIndex].drawKey(s.skew)
	}
	return s.private[namespaceIndex].drawKey(s.skew)
}

// drawFallbackKey returns a key that is unlikely to be held.
func (s *keySpace) drawFallbackKey(namespaceIndex int) key {
	return s.private[namespaceIndex].drawKey(1)
}
