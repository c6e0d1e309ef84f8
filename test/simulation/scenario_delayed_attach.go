package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// checkClosedSession requires that an acknowledged close is final.
const checkClosedSession = "closed session"

func init() {
	Directed = append(Directed, Scenario{"delayed-attach-after-takeover", runDelayedAttachAfterTakeover})
}

// runDelayedAttachAfterTakeover stalls a client's first ACQUIRE in its connection. The client acquires the lock on
// another connection, and closes its session. The stalled copy arrives after a takeover.
//
// Expected: the copy does not take the lock.
func runDelayedAttachAfterTakeover(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	c, arrivalAt := s.addClient(s.listGateways("b"), scriptDuration), s.now+4*scriptDuration
	s.runFor(exchangeTime)
	c.connection.requestArrivalAt = arrivalAt
	isClosed := false
	c.runStep(func() {
		c.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock}, func(*grant) {
			c.core.Close(c.trackCall(func(err error) { isClosed = err == nil }))
		})
	})
	s.runFor(exchangeTime)
	c.runStep(func() {
		c.connection = nil // A gateway would discard the requests that arrive together with the close.
		c.reconnect()
	})
	s.waitForCondition("the session is closed", func() bool { return isClosed })

	s.isolateNodes(s.selectRegion("a"))
	s.waitForGrant(s.addContender("b"))
	s.expectCondition(s.now < arrivalAt, "the takeover precedes the delayed copy")
	s.runFor(arrivalAt - s.now + 2*exchangeTime)
	contender := s.addContender("b")
	s.runFor(time.Second)
	if contender.grant == nil {
		s.failCheck(checkClosedSession, "the delayed copy of a closed session's ACQUIRE holds the lock")
	}
	s.finishScript()
}
