package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/protocol"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"sessions-outlast-remote-overload", func(s *simulation) { s.runSessionsInOverload("b", false) }},
		Scenario{"sessions-outlast-local-overload", func(s *simulation) { s.runSessionsInOverload("a", false) }},
		Scenario{"sessions-outlast-catch-up", func(s *simulation) { s.runSessionsInOverload("a", true) }},
		Scenario{"renewals-above-capacity", runRenewalsAboveCapacity},
		Scenario{"fast-follower-succeeds", runFastFollowerSucceeds},
	)
}

const (
	slowOwnerLoadDuration = 6 * time.Second
	// A slow replica executes requestsPerFrame requests in each slowOwnerFrameInterval.
	slowOwnerFrameInterval = 4 * time.Millisecond
	requestsPerFrame       = 40
)

var slowOwnerCapacity = capacity{costPerByte: time.Nanosecond, costPerRequest: slowOwnerFrameInterval / requestsPerFrame, lanBandwidth: 1250e6, wanBandwidth: 125e6}

func (s *simulation) startFloodScript(replicaCount int) {
	s.configureScript(replicaCount, 1)
	s.timing, s.wanDelay = config.DefaultTiming(), 40*time.Millisecond
	s.tuning = replication.Tuning{SnapshotInterval: 64 << 20, RetainedLogSize: 8 << 20, SegmentSize: 1 << 20}
	s.startScript()
	s.waitUntil(s.checkMembersVote)
}

// startSlowOwner makes the three replicas of region a slow. It returns many ordinary connections
// in floodRegion, and a grant with the shortest TTL for another identity in each region.
func (s *simulation) startSlowOwner(floodRegion string) (f *flooder, holders []*grant) {
	const connectionsPerGateway = 32
	s.startFloodScript(3)
	f = s.newFlooder(slices.Repeat(s.listGateways(floodRegion), connectionsPerGateway))
	for _, region := range []string{"a", "b"} {
		holder := s.addClient(s.listGateways(region), protocol.MinSessionTTL)
		holder.runStep(func() {
			holder.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: "held-in-" + region}, func(g *grant) { holders = append(holders, g) })
		})
	}
	s.waitForCondition("both locks are granted", func() bool { return len(holders) == 2 })
	s.capacity = slowOwnerCapacity
	return f, holders
}

// sendLoad sends a frame with those counts on a random connection after each interval, and returns after slowOwnerLoadDuration.
func (f *flooder) sendLoad(interval time.Duration, writeCount, renewalCount int) {
	s := f.simulation
	for end := s.now + slowOwnerLoadDuration; s.now < end; s.runFor(interval) {
		var frame []byte
		for range writeCount {
			release := f.newCommand(meridianv1.Operation_OPERATION_RELEASE, 0)
			release.Name, release.Token = "stale", 1
			frame = f.appendRequest(frame, release)
		}
		for range renewalCount {
			frame = f.appendRequest(frame, &meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: scriptNamespace, SessionIds: []uint64{1}, Incarnations: []uint64{1},
			})
		}
		drawItem(s.random, f.connections...).sendFrame(frame)
	}
	s.capacity.costPerRequest = 0
}

// runSessionsInOverload sends twice the writes that a slow owner can apply, and renewals that need a quarter of its
// leader's time. If losesFollowers is set, one follower is paused, and the other fails just as the first must catch up.
//
// Expected: the holders of both regions keep their locks, and the leader stays.
func (s *simulation) runSessionsInOverload(floodRegion string, losesFollowers bool) {
	f, holders := s.startSlowOwner(floodRegion)
	if _, followers := s.splitMembers(s.groups[0]); losesFollowers {
		s.scheduleAfter(slowOwnerLoadDuration/6, func() { followers[0].roles[roleReplica].pauseUntil(s.now + slowOwnerLoadDuration/3) })
		s.scheduleAfter(slowOwnerLoadDuration/2, func() { followers[1].kill(time.Hour) })
	}
	s.expectLocksAndLeaderStay(holders, func() { f.sendLoad(slowOwnerFrameInterval, 2*requestsPerFrame, requestsPerFrame/4) })
}

func (s *simulation) expectLocksAndLeaderStay(holders []*grant, runLoad func()) {
	electionCount := s.result.Counters["elections"]
	runLoad()
	for _, held := range holders {
		s.requireHeld(held)
	}
	addedCount := s.result.Counters["elections"] - electionCount
	s.expectCondition(addedCount == 0, "the leader stays, but there were %d elections", addedCount)
	s.finishScript()
}

// runRenewalsAboveCapacity sends twice the renewals that a slow leader can answer, through the gateway of a holder.
//
// Expected: that holder keeps its lock, and the leader stays.
func runRenewalsAboveCapacity(s *simulation) {
	f, holders := s.startSlowOwner("a")
	s.expectLocksAndLeaderStay(holders, func() { f.sendLoad(slowOwnerFrameInterval, 0, 2*requestsPerFrame) })
}

// runFastFollowerSucceeds kills a busy leader, two of whose four followers have a longer round trip.
//
// Expected: neither of those is elected.
func runFastFollowerSucceeds(s *simulation) {
	s.startFloodScript(5)
	g := s.groups[0]
	leader, followers := s.splitMembers(g)
	slowNodes := followers[s.random.IntN(3):][:2]
	s.setMachineDelay(5*time.Millisecond, slowNodes...)
	s.newFlooder(s.listGateways("a")).sendLoad(time.Millisecond, 1, 1)
	s.runFor(exchangeTime)
	leader.kill(time.Hour)
	s.waitForCondition("a successor leads", func() bool { return g.findLeader() != nil })
	s.expectCondition(!slices.Contains(slowNodes, g.findLeader().node), "a fast follower leads, and not %s", g.findLeader())
	s.finishScript()
}
