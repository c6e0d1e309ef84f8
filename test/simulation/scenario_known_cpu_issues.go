package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
)

// GoodputOnSaturatedCPUs is one of KnownIssues.
var GoodputOnSaturatedCPUs = Scenario{"goodput-on-saturated-cpus", runGoodputOnSaturatedCPUs}

func init() { KnownIssues = append(KnownIssues, GoodputOnSaturatedCPUs) }

// runGoodputOnSaturatedCPUs offers a group most of its capacity, and then five times as much. Its replicas are its gateways.
//
// Expected: it then completes at least three quarters as much as at first.
func runGoodputOnSaturatedCPUs(s *simulation) {
	const clientCount, requestCost, phaseDuration = 12, time.Millisecond, 2 * time.Second
	s.configureScript(3, 1)
	s.timing, s.hasSeparateGateways, s.embeddedGatewayCount = config.DefaultTiming(), false, 3
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	var clients []*client
	for index := range clientCount {
		clients = append(clients, s.addClient(s.listGateways("a")[index%s.embeddedGatewayCount:][:1]))
	}
	s.runFor(time.Second)
	s.capacity = capacity{costPerRequest: requestCost, costPerPacket: requestCost * 3 / 4, lanBandwidth: 1250e6, wanBandwidth: 125e6}
	measureGoodput := func(interval time.Duration) int {
		answerCount, endAt := 0, s.now+phaseDuration
		s.pollUntil(interval, func() bool {
			c := drawItem(s.random, clients...)
			c.runStep(func() {
				request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: scriptNamespace, Name: scriptLock}
				c.sendQuery(request, func(_ *clientcore.Query, err error) {
					if err == nil {
						answerCount++
					}
				})
			})
			return s.now >= endAt
		})
		s.runFor(phaseDuration)
		return answerCount
	}
	normalCount, overloadCount := measureGoodput(requestCost*3/2), measureGoodput(requestCost*3/10)
	s.capacity.costPerRequest, s.capacity.costPerPacket = 0, 0
	s.finishKnownIssue(4*overloadCount >= 3*normalCount, "the answers per phase fall from %d to %d", normalCount, overloadCount)
}
