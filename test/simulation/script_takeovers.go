package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// requestWithMinimumHold asks for scriptLock in region b, with a minimum hold of 1 h.
func (s *simulation) requestWithMinimumHold(namespace string, waits bool) *lockRequest {
	request := &lockRequest{client: s.addClient(s.listGateways("b"), scriptDuration)}
	request.client.runStep(func() {
		acquisition := &clientcore.Acquisition{Namespace: namespace, Name: scriptLock, Wait: waits, MinHoldMs: clock.ToMilliseconds(time.Hour)}
		request.client.acquire(acquisition, func(g *grant) { request.grant = g })
	})
	s.runFor(time.Second)
	return request
}

// takeOverAndHeal leaves the namespace in another region than a, with a new table.
func (s *simulation) takeOverAndHeal() {
	s.isolateNodes(s.selectRegion("a"))
	s.waitForOwner("b", "c")
	s.healNetwork()
	s.runFor(scriptDuration)
}
