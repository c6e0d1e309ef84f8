package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func init() {
	Directed = append(Directed,
		Scenario{"planned-stop-of-gateway", func(s *simulation) { s.runStopOfGateway(true) }},
		Scenario{"crash-of-gateway", func(s *simulation) { s.runStopOfGateway(false) }})
}

// runStopOfGateway stops the gateway of a waiting HTTP call just before its turn. If isPlanned, the gateway
// first closes its adapter's connection, as a drain does. The caller repeats the call at another gateway.
//
// Expected: that call, which is open 100 ms after its turn, gets the lock.
func (s *simulation) runStopOfGateway(isPlanned bool) {
	s.startPinnedScript(3, 1)
	stopped, other := s.listGateways("b")[0], s.listGateways("a")[0]
	held := s.holdLock("a", scriptDuration)
	request := &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, Namespace: scriptNamespace, SessionId: 1,
		Attach: &meridianv1.Attach{Nonce: 1, TtlMs: clock.ToMilliseconds(scriptDuration)},
	}
	request = &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: scriptNamespace, SessionId: 1, Incarnation: s.executeHTTPCall(stopped, request).Incarnation,
		Name: scriptLock, AcquireId: 1, SingleUse: true, Wait: true,
	}
	if status := s.executeHTTPCall(stopped, request).Status; status != meridianv1.Status_STATUS_QUEUED {
		s.failCheck(checkLiveness, "the acquisition got %s, expected STATUS_QUEUED", status)
	}
	s.runFor(time.Second / 2)
	if gateway := stopped.roles[roleGateway]; isPlanned {
		gateway.post(func() { gateway.router.Disconnect(gateway.adapter.route) })
		s.runFor(exchangeTime)
	}
	stopped.kill(never)
	s.runFor(exchangeTime)
	s.releaseLock(held)
	s.runFor(2 * exchangeTime)
	switch status := s.executeHTTPCall(other, request).Status; status {
	case meridianv1.Status_STATUS_OK:
	case meridianv1.Status_STATUS_NOT_HELD:
		s.failCheck(checkLiveness, "the repeated call was told that its acquisition had ended")
	default:
		s.failCheck(checkLiveness, "the repeated call got %s, expected STATUS_OK", status)
	}
}

// executeHTTPCall sends request as the gateway's adapter does, and waits for the response.
func (s *simulation) executeHTTPCall(gateway *node, request *meridianv1.Request) (result *meridianv1.Response) {
	gateway.executeCall(request, func(response *meridianv1.Response, _ time.Duration) { result = response })
	s.waitForInstant("the call is answered", func() bool { return result != nil })
	return result
}
