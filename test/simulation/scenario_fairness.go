package simulation

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// runOversubscribedLock has equally many local and remote callers wait for one lock with
// the same timeout, which is too short for all of them, and compares their grants. With odd
// seeds, each attempt has a new session.
//
// Expected: the numbers of local and remote grants differ by a factor below 1.5.
func runOversubscribedLock(s *simulation) {
	const callersPerRegion, holdTime, timeout = 10, 100 * time.Millisecond, 2 * time.Second
	s.configureScript(3, 1)
	s.startScript()
	for fromIndex, from := range s.nodes {
		for toIndex, to := range s.nodes {
			if from.Region != to.Region && (from.IsGateway() || to.IsGateway()) {
				s.network.links[fromIndex][toIndex].delay = 100 * time.Millisecond
			}
		}
	}
	grantCounts, endsAt := map[string]int{}, s.now+4*time.Minute
	var startAttempt func(c *client, region string)
	startAttempt = func(c *client, region string) {
		if s.now >= endsAt {
			return
		}
		if s.seed%2 == 1 {
			c.sessions[0] = c.openSession(scriptDuration)
		}
		acquisition, isGranted := &clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Wait: true}, false
		c.acquire(acquisition, func(g *grant) {
			grantCounts[region]++
			isGranted = true
			c.runStepAt(s.now+holdTime, func() {
				g.release("")
				startAttempt(c, region)
			})
		})
		c.runStepAt(s.now+timeout, func() {
			if !isGranted {
				acquisition.Cancel(context.DeadlineExceeded)
				startAttempt(c, region)
			}
		})
	}
	for index := range 2 * callersPerRegion {
		region := formatRegion(index % 2)
		c := s.addClient(s.listGateways(region), scriptDuration)
		c.runStepAt(s.now+s.random.drawDuration(0, timeout), func() { startAttempt(c, region) })
	}
	s.runFor(endsAt + 2*timeout - s.now)
	if local, remote := grantCounts["a"], grantCounts["b"]; 3*min(local, remote) <= 2*max(local, remote) {
		s.failCheck(checkLiveness, "local callers got %d grants and remote callers %d, expected a ratio below 1.5", local, remote)
	}
	s.finishScript()
}
