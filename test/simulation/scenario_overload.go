package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	floodDuration = 3 * protocol.MinSessionTTL / 2
	// maxAddedLatency is what a flood may add to twice a neighbor's slowest cycle without one.
	maxAddedLatency = 100 * time.Millisecond
)

// runRandomOverload lets one identity flood a namespace, from its region or from
// another, on limited processors and links.
func (s *simulation) runRandomOverload() {
	kind := floodKinds[s.seed%uint64(len(floodKinds))]
	s.configureScript(3, 1)
	s.hasSeparateGateways, s.timing, s.wanDelay = s.random.drawBool(0.3), config.DefaultTiming(), 40*time.Millisecond
	s.tuning = replication.Tuning{SnapshotInterval: 4 << 20, RetainedLogSize: 8 << 20, SegmentSize: 1 << 20}
	// A real leader takes about 8 ns for each byte of a write.
	s.capacity = capacity{
		costPerByte:  s.random.drawDuration(8*time.Nanosecond, 24*time.Nanosecond),
		lanBandwidth: drawItem[int](s.random, 125e6, 1250e6), wanBandwidth: drawItem[int](s.random, 12.5e6, 125e6),
	}
	s.faultsEndAt = time.Hour
	s.startCluster()
	s.waitUntil(s.checkLocksFree)
	s.waitUntil(s.checkMembersVote)
	s.runFor(2 * time.Second) // Every gateway finds the leader.
	f := s.newFlooder(slices.Repeat(s.listGateways(s.drawRegion()), drawItem(s.random, 1, 8)))
	neighbors := []*neighbor{s.startNeighbor("a"), s.startNeighbor("a"), s.startNeighbor("b")}
	s.runFor(time.Second)
	for _, n := range neighbors {
		n.slowestCycleTime = 0
	}
	s.runFor(time.Second / 2)

	electionCount := s.result.Counters["elections"]
	for _, n := range neighbors {
		n.maxCycleTime = 2*n.slowestCycleTime + maxAddedLatency
	}
	f.runFlood(kind, floodDuration)
	s.runFor(protocol.MinSessionTTL)
	if addedCount := s.result.Counters["elections"] - electionCount; addedCount > 0 {
		s.failCheck(checkIsolation, "a flood of %s caused %d elections", kind.name, addedCount)
	}
	s.finishScript()
}

// neighbor holds one lock with the shortest TTL, and acquires, reads and releases another in a cycle.
type neighbor struct {
	*client
	cycleCount                     int
	cycleStartedAt                 time.Duration
	slowestCycleTime, maxCycleTime time.Duration
}

func (s *simulation) startNeighbor(region string) *neighbor {
	n := &neighbor{client: s.addClient(s.listGateways(region), protocol.MinSessionTTL), cycleStartedAt: s.now, maxCycleTime: never}
	s.pollUntil(10*time.Millisecond, func() bool {
		n.runStep(n.advanceCycle)
		return s.now >= s.faultsEndAt
	})
	return n
}

func (n *neighbor) advanceCycle() {
	s := n.simulation
	n.slowestCycleTime = max(n.slowestCycleTime, s.now-n.cycleStartedAt)
	switch {
	case s.now >= s.faultsEndAt:
	case n.lastError != nil:
		s.failCheck(checkIsolation, "a call of %s failed: %v", n.name, n.lastError)
	case s.result.Counters["lost grants"] > 0:
		s.failCheck(checkIsolation, "a neighbor of the flooder lost its session")
	case n.slowestCycleTime > n.maxCycleTime:
		s.failCheck(checkIsolation, "a cycle of %s has taken %s, expected at most %s", n.name, n.slowestCycleTime, n.maxCycleTime)
	case n.unfinishedCallCount == 0:
		s.countEvent("cycles of a flooder's neighbor")
		n.cycleCount, n.cycleStartedAt = n.cycleCount+1, s.now
		name := fmt.Sprint(n.name, "/", min(n.cycleCount, 2))
		n.readLock(scriptNamespace, name)
		n.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: name}, func(g *grant) {
			if n.cycleCount > 1 {
				g.release("")
			}
		})
	}
}
