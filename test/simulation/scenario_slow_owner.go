package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"sessions-outlast-remote-overload", func(s *simulation) { s.runSessionsInOverload("b", false) }},
		Scenario{"sessions-outlast-local-overload", func(s *simulation) { s.runSessionsInOverload("a", false) }},
		Scenario{"sessions-outlast-catch-up", func(s *simulation) { s.runSessionsInOverload("a", true) }},
	)
}

// runSessionsInOverload lets many ordinary connections in floodRegion send twice the writes that the slow
// replicas of region a can apply, and renewals that need a quarter of the leader's time. If losesFollowers is set, one
// follower is paused, and the other fails just as the first must catch up.
//
// Expected: the holders of both regions keep their locks, and the leader stays.
func (s *simulation) runSessionsInOverload(floodRegion string, losesFollowers bool) {
	const (
		ttl, duration                    = 2 * time.Second, 6 * time.Second
		costPerRequest                   = 100 * time.Microsecond
		frameInterval                    = 4 * time.Millisecond
		writesPerFrame, renewalsPerFrame = 80, 10
		connectionsPerGateway            = 32
	)
	s.configureScript(3, 1)
	s.timing, s.wanDelay = config.DefaultTiming(), 40*time.Millisecond
	s.tuning = replication.Tuning{SnapshotInterval: 64 << 20, RetainedLogSize: 8 << 20, SegmentSize: 1 << 20}
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	f := s.newFlooder(slices.Repeat(s.listGateways(floodRegion), connectionsPerGateway))
	var holders []*grant
	for _, region := range []string{"a", "b"} {
		holder := s.addClient(s.listGateways(region), ttl)
		holder.runStep(func() {
			holder.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: "held-in-" + region}, func(g *grant) { holders = append(holders, g) })
		})
	}
	s.waitForCondition("both locks are granted", func() bool { return len(holders) == 2 })
	s.capacity = capacity{costPerByte: time.Nanosecond, costPerRequest: costPerRequest, lanBandwidth: 1250e6, wanBandwidth: 125e6}

	if _, followers := s.splitMembers(s.groups[0]); losesFollowers {
		s.scheduleAfter(duration/6, func() { followers[0].roles[roleReplica].pauseUntil(s.now + duration/3) })
		s.scheduleAfter(duration/2, func() { followers[1].kill(time.Hour) })
	}
	electionCount := s.result.Counters["elections"]
	for end := s.now + duration; s.now < end; s.runFor(frameInterval) {
		var frame []byte
		for range writesPerFrame {
			release := f.newCommand(meridianv1.Operation_OPERATION_RELEASE, 0)
			release.Name, release.Token = "stale", 1
			frame = f.appendRequest(frame, release)
		}
		for range renewalsPerFrame {
			frame = f.appendRequest(frame, &meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: scriptNamespace, SessionIds: []uint64{1}, Incarnations: []uint64{1},
			})
		}
		drawItem(s.random, f.connections...).sendFrame(frame)
		for _, held := range holders {
			s.requireHeld(held)
		}
	}
	addedCount := s.result.Counters["elections"] - electionCount
	s.expectCondition(addedCount == 0, "the overload caused %d elections", addedCount)
	s.capacity.costPerRequest = 0
	s.finishScript()
}
