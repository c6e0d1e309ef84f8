package load

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cinderholt/meridian/test/exclusion"
)

const (
	// sharedKeyCount is the number of keys in each namespace that all workers use.
	sharedKeyCount = 256
	// maxFleetHistoryLength bounds the tries of shared keys by all workers in one
	// run, and so the size of their result files.
	maxFleetHistoryLength = 3_000_000
	// maxNamePadding leaves room for the rest of a name within the limit of 512 bytes.
	maxNamePadding = 480
)

var namePadding = strings.Repeat("/orderbook", maxNamePadding/len("/orderbook"))

// key is a lock and the state of its checker.
type key struct {
	path     string
	checker  *exclusion.Lock
	isShared bool
}

// keyRange is a set of keys that differ in a numeric suffix.
type keyRange struct {
	prefix   string
	checkers []exclusion.Lock
	isShared bool
	// paddingSizes is indexed by the suffix, modulo its length.
	paddingSizes []int
}

func (r *keyRange) drawKey(skew float64) key {
	index := selectSkewedIndex(rand.Float64(), skew, len(r.checkers))
	path := strconv.AppendInt(append(make([]byte, 0, 96), r.prefix...), int64(index), 10)
	path = append(path, namePadding[:r.paddingSizes[index%len(r.paddingSizes)]]...)
	return key{string(path), &r.checkers[index], r.isShared}
}

// keySpace holds the keys of one run, by namespace index.
type keySpace struct {
	// queued has the shared keys for which acquires wait.
	private, shared, queued []keyRange
	skew, sharedShare       float64
	// historyBudget is what remains of this worker's part of maxFleetHistoryLength.
	historyBudget atomic.Int64
}

func newKeySpace(worker *Worker, traffic Traffic) *keySpace {
	expectedTryCount := traffic.Rate / 2 * (traffic.Warmup + traffic.Duration).Seconds()
	space := &keySpace{
		private: make([]keyRange, len(worker.namespaces)), shared: make([]keyRange, len(worker.namespaces)),
		queued: make([]keyRange, len(worker.namespaces)),
		skew:   traffic.KeySkew, sharedShare: min(traffic.SharedKeyShare, maxFleetHistoryLength/max(expectedTryCount, 1)),
	}
	// All workers draw the same sizes, and so agree on the names of shared keys.
	random, paddingSizes := rand.New(rand.NewPCG(worker.options.Population.Seed, 0)), make([]int, sharedKeyCount)
	for index := range paddingSizes {
		paddingSizes[index] = random.IntN(traffic.MaxNamePadding + 1)
	}
	for _, region := range worker.regions {
		space.historyBudget.Add(int64(maxFleetHistoryLength * worker.getTrafficShare(traffic, region)))
		sessions := slices.Clone(region.sessions)
		for _, session := range region.sessions {
			sessions = append(sessions, session.otherNamespaces...)
		}
		for _, session := range sessions {
			if index := session.namespaceIndex; space.private[index].checkers == nil {
				namespace := worker.namespaces[index]
				space.private[index] = keyRange{namespace + "/" + worker.keyPrefix + "-", make([]exclusion.Lock, traffic.KeyCount), false, paddingSizes}
				space.shared[index] = keyRange{namespace + "/shared-", make([]exclusion.Lock, sharedKeyCount), true, paddingSizes}
				space.queued[index] = keyRange{namespace + "/queued-", make([]exclusion.Lock, sharedKeyCount), true, paddingSizes}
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
