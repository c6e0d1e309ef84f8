package simulation

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"handover-in-remote-overload", func(s *simulation) { s.runHandoverInOverload("b", buildFirstGet) }},
		Scenario{"handover-in-local-overload", func(s *simulation) { s.runHandoverInOverload("a", buildFirstGet) }},
		Scenario{"local-client-in-remote-overload", runLocalClientInRemoteOverload},
	)
}

func buildFirstGet(f *flooder) *meridianv1.Request {
	return f.newQuery(meridianv1.Operation_OPERATION_GET, 0)
}

// startOrdinaryOverload makes region a slow. Many connections in region, of the same identity as the simulated clients,
// then each send a few acquires, which together are twice its capacity. Another identity sends a result of buildRequest now and then.
func (s *simulation) startOrdinaryOverload(region string, buildRequest func(*flooder) *meridianv1.Request) (stop func()) {
	const connectionsPerGateway, frameLength = 200, 8
	f := s.newFlooder(s.listGateways("a")[:1])
	var connections []*floodConnection
	for _, n := range slices.Repeat(s.listGateways(region), connectionsPerGateway) {
		gateway := n.roles[roleGateway]
		connections = append(connections, &floodConnection{gateway: gateway, route: gateway.router.NewConnection(routing.ConnectionOptions{
			Identity: clientIdentity, Deliver: func([]byte) {},
		})})
	}
	s.capacity = slowOwnerCapacity
	isStopped := false
	s.pollUntil(time.Second, func() bool {
		f.connections[0].sendFrame(f.appendRequest(nil, buildRequest(f)))
		return isStopped
	})
	s.pollUntil(s.capacity.costPerRequest*frameLength/2, func() bool {
		var frame []byte
		for range frameLength {
			frame = f.appendRequest(frame, &meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: scriptNamespace, Name: "a-lock-of-an-expired-session", SessionId: 2, Incarnation: 1, AcquireId: 1,
			})
		}
		drawItem(s.random, connections...).sendFrame(frame)
		return isStopped
	})
	return func() { isStopped, s.capacity.costPerRequest = true, 0 }
}

// runHandoverInOverload hands two locks over between clients in the overloading region. Before the second,
// the holder sends as many acquires as an elector does after a change of the group's leader.
//
// Expected: each waiter is granted its lock within maxHandoverTime, and the leader stays.
func (s *simulation) runHandoverInOverload(region string, buildOtherRequest func(*flooder) *meridianv1.Request) {
	const campaignCount, onsetHandoverTime, maxHandoverTime = 240, 3500 * time.Millisecond, 2500 * time.Millisecond
	s.startFloodScript(3)
	holder, waiter := s.addClient(s.listGateways(region), probeTTL), s.addClient(s.listGateways(region), probeTTL)
	var held []*grant
	grantCount := 0
	for index := range 2 {
		holder.campaign(fmt.Sprint("election-", index), func(g *grant) { held = append(held, g) })
		s.waitForCondition("the holder has the lock", func() bool { return len(held) > index })
		waiter.campaign(fmt.Sprint("election-", index), func(*grant) { grantCount++ })
	}
	electionCount, stopOverload := s.result.Counters["elections"], s.startOrdinaryOverload(region, buildOtherRequest)
	s.runFor(4 * time.Second)
	for index, limit := range []time.Duration{onsetHandoverTime, maxHandoverTime} {
		for campaignIndex := range index * campaignCount {
			holder.campaign(fmt.Sprint("election-set/another-election-", campaignIndex), func(*grant) {})
		}
		releasedAt := s.now
		s.releaseLock(held[index])
		for grantCount == index && s.now-releasedAt < limit {
			s.runFor(exchangeTime / 10)
		}
		s.expectCondition(grantCount > index, "handover %d takes at most %s", index, limit)
	}
	s.expectCondition(s.result.Counters["elections"] == electionCount, "the leader stays")
	stopOverload()
	s.finishScript()
}

func (c *client) campaign(name string, onGrant func(*grant)) {
	c.runStep(func() {
		c.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: name, Wait: true, WaitForAvailability: true}, onGrant)
	})
}

// runLocalClientInRemoteOverload overloads the owner from another region, with the identity of its own client.
//
// Expected: after the first second, that client's slowest cycle stays within what the log window allows, and the leader stays.
func runLocalClientInRemoteOverload(s *simulation) {
	const maxSlowdown, granularity = 3, 30 * time.Millisecond
	s.startFloodScript(3)
	local := s.startNeighbor("a")
	s.runFor(2 * time.Second)
	local.slowestCycleTime = 0
	s.runFor(time.Second)
	normalCycleTime, electionCount := local.slowestCycleTime, s.result.Counters["elections"]
	stopOverload := s.startOrdinaryOverload("b", buildFirstGet)
	s.runFor(time.Second)
	local.slowestCycleTime, local.maxCycleTime = 0, maxSlowdown*normalCycleTime+granularity
	s.runFor(2 * time.Second)
	s.expectCondition(s.result.Counters["elections"] == electionCount, "the leader stays")
	stopOverload()
	s.finishScript()
}
