package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/protocol"
)

// GoodputOnSaturatedLinks is one of KnownIssues.
var GoodputOnSaturatedLinks = Scenario{"goodput-on-saturated-links", runGoodputOnSaturatedLinks}

func init() {
	KnownIssues = append(KnownIssues, GoodputOnSaturatedLinks)
	LongDirected = append(LongDirected,
		Scenario{"leader-with-limited-bandwidth", func(s *simulation) { s.runLeaderWithBadLink(func(l *link) { l.bandwidth = 150e3 }) }},
		Scenario{"leader-with-packet-loss", func(s *simulation) {
			s.runLeaderWithBadLink(func(l *link) { l.lossRate, l.retransmissionDelay = 0.05, 200*time.Millisecond })
		}},
		Scenario{"handover-behind-a-long-queue", runHandoverBehindLongQueue},
		Scenario{"group-with-packet-loss", runGroupWithPacketLoss},
		Scenario{"goodput-returns-after-timeouts", runGoodputReturnsAfterTimeouts},
	)
}

// steadyLoad is that of four identities on many ordinary connections of region a, beside a fifth that sends little.
type steadyLoad struct {
	// sentAt has the unanswered requests.
	sentAt        map[uint64]time.Duration
	latencies     []time.Duration
	rejectedCount int
	isStopped     bool
}

func newExpiredAcquire() *meridianv1.Request {
	return &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: scriptNamespace, Name: "a-lock-of-an-expired-session", SessionId: 2, Incarnation: 1, AcquireId: 1,
	}
}

// startSteadyLoad makes the replicas slow, and uses two thirds of their capacity.
func (s *simulation) startSteadyLoad() *steadyLoad {
	const connectionsPerGateway, identityCount, frameLength = 100, 4, 8
	s.startFloodScript(3)
	f, load := s.newFlooder(s.listGateways("a")[:1]), &steadyLoad{sentAt: map[uint64]time.Duration{}}
	recordResponses := func(items []byte) {
		var frame meridianv1.ResponseFrame
		s.expectCondition(frame.UnmarshalVT(items) == nil, "the responses are valid")
		for _, response := range frame.Responses {
			if sentAt, isAwaited := load.sentAt[response.Id]; isAwaited && response.Status == meridianv1.Status_STATUS_SESSION_EXPIRED {
				load.latencies = append(load.latencies, s.now-sentAt)
			} else if isAwaited {
				load.rejectedCount++
			}
			delete(load.sentAt, response.Id)
		}
	}
	var connections []*floodConnection
	for index, n := range slices.Repeat(s.listGateways("a"), connectionsPerGateway) {
		gateway := n.roles[roleGateway]
		connections = append(connections, &floodConnection{gateway: gateway, route: gateway.router.NewConnection(routing.ConnectionOptions{
			Identity: floodIdentity + protocol.IdentityID(index/len(s.listGateways("a"))%identityCount), Deliver: recordResponses,
		})})
	}
	s.capacity = slowOwnerCapacity
	s.pollUntil(s.capacity.costPerRequest*frameLength*3/2, func() bool {
		var frame []byte
		for range frameLength {
			frame = f.appendRequest(frame, newExpiredAcquire())
			load.sentAt[f.lastRequestID] = s.now
		}
		drawItem(s.random, connections...).sendFrame(frame)
		return load.isStopped
	})
	light := s.listGateways("a")[0].roles[roleGateway]
	lightConnection := &floodConnection{gateway: light, route: light.router.NewConnection(routing.ConnectionOptions{Identity: clientIdentity, Deliver: func([]byte) {}})}
	s.pollUntil(50*time.Millisecond, func() bool {
		lightConnection.sendFrame(f.appendRequest(nil, newExpiredAcquire()))
		return load.isStopped
	})
	s.runFor(2 * time.Second)
	return load
}

// measureMedianLatency runs the load for duration. It returns never if no request is answered.
func (s *simulation) measureMedianLatency(load *steadyLoad, duration time.Duration) time.Duration {
	load.latencies = nil
	if s.runFor(duration); len(load.latencies) == 0 {
		return never
	}
	slices.Sort(load.latencies)
	return load.latencies[len(load.latencies)/2]
}

// degradeLinks calls degrade for each link from one of nodes to another node of its region.
func (s *simulation) degradeLinks(degrade func(*link), nodes ...*node) {
	for _, from := range nodes {
		for _, to := range s.listRegionNodes(from.Region) {
			degrade(&s.network.links[from.index][to.index])
		}
	}
}

// runLeaderWithBadLink lets the links of a busy leader carry less than its load.
//
// Expected: it hands over once, and the latency is then normal again.
func (s *simulation) runLeaderWithBadLink(degrade func(*link)) {
	load := s.startSteadyLoad()
	normalLatency, leader, previousCount := s.measureMedianLatency(load, time.Second), s.groups[0].findLeader(), s.result.Counters["elections"]
	s.degradeLinks(degrade, leader.node)
	runUntil := func(description string, isMet func() bool) {
		for deadline := s.now + 2*steeringTimeout; !isMet(); s.runFor(exchangeTime) {
			if s.now >= deadline {
				s.failCheck(checkLiveness, "expected within %s that %s", 2*steeringTimeout, description)
			}
		}
	}
	runUntil("the leader hands over", func() bool { return s.groups[0].findLeader() != leader })
	runUntil("the backlog drains", func() bool { return len(load.sentAt) < 100 })
	latency, electionCount := s.measureMedianLatency(load, time.Second), s.result.Counters["elections"]-previousCount
	s.expectCondition(latency <= 4*normalLatency && electionCount == 1, "the median latency is %s instead of %s, after %d elections", latency, normalLatency, electionCount)
	load.isStopped = true
	s.degradeLinks(func(l *link) { l.bandwidth, l.lossRate = 0, 0 }, leader.node)
	s.finishScript()
}

// runHandoverBehindLongQueue lets a leader's links carry an eighth of its load, so its last entries need seconds.
//
// Expected: its first handover succeeds.
func runHandoverBehindLongQueue(s *simulation) {
	load := s.startSteadyLoad()
	leader := s.groups[0].findLeader()
	s.degradeLinks(func(l *link) { l.bandwidth = 50e3 }, leader.node)
	for deadline := s.now + 2*steeringTimeout; s.now < deadline && s.groups[0].findLeader() == leader; {
		s.runFor(exchangeTime)
	}
	s.expectCondition(s.groups[0].findLeader() != leader, "%s has handed over", leader)
	load.isStopped = true
	s.degradeLinks(func(l *link) { l.bandwidth = 0 }, leader.node)
	s.finishScript()
}

// runGroupWithPacketLoss lets all links of a busy group lose packets, so that no handover helps. The replicas are then
// slower for a second, which makes the load's identities dominant.
//
// Expected: the group carries its load again afterwards.
func runGroupWithPacketLoss(s *simulation) {
	load := s.startSteadyLoad()
	const retransmissionDelay = 30 * time.Millisecond
	s.degradeLinks(func(l *link) { l.lossRate, l.retransmissionDelay = 0.05, retransmissionDelay }, s.listRegionNodes("a")...)
	s.capacity.costPerRequest *= 2
	s.runFor(time.Second)
	s.capacity = slowOwnerCapacity
	s.runFor(steeringTimeout)
	latency := s.measureMedianLatency(load, time.Second)
	s.expectCondition(latency <= 4*retransmissionDelay && load.rejectedCount == 0, "the median latency is %s, and %d requests were rejected", latency, load.rejectedCount)
	load.isStopped = true
	s.finishScript()
}

// countAnswersOnSaturatedLinks lets all links of a group carry a tenth of its load. It returns the answers in each of 15 intervals.
func (s *simulation) countAnswersOnSaturatedLinks() (counts []int) {
	load := s.startSteadyLoad()
	s.degradeLinks(func(l *link) { l.bandwidth = 40e3 }, s.listRegionNodes("a")...)
	for range 15 {
		s.measureMedianLatency(load, 2*time.Second)
		counts = append(counts, len(load.latencies))
	}
	load.isStopped = true
	s.degradeLinks(func(l *link) { l.bandwidth = 0 }, s.listRegionNodes("a")...)
	return counts
}

// runGoodputReturnsAfterTimeouts checks the end of countAnswersOnSaturatedLinks.
//
// Expected: the group completes at least half as much as at first.
func runGoodputReturnsAfterTimeouts(s *simulation) {
	counts := s.countAnswersOnSaturatedLinks()
	s.expectCondition(2*slices.Max(counts[len(counts)-3:]) >= counts[0], "the goodput returns, but the answers per interval are %v", counts)
	s.finishScript()
}

// runGoodputOnSaturatedLinks checks all of countAnswersOnSaturatedLinks.
//
// Expected: the group always completes at least half as much as at first.
func runGoodputOnSaturatedLinks(s *simulation) {
	counts := s.countAnswersOnSaturatedLinks()
	s.finishKnownIssue(2*slices.Min(counts) >= counts[0], "the answers per interval fall from %d to %d", counts[0], slices.Min(counts))
}
