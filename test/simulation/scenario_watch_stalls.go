package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// runStalledPoll stalls a client's requests, and so its next poll of a prefix, while the states of another lock still arrive.
func runStalledPoll(s *simulation) {
	runWatchFault(s, func(watcher *connection, end time.Duration) { watcher.requestArrivalAt = end })
}

// runLaggingResponses delays a client's responses more and more, without a gap in its input.
func runLaggingResponses(s *simulation) {
	runWatchFault(s, func(watcher *connection, end time.Duration) {
		s.pollUntil(busyLockInterval, func() bool {
			watcher.responseArrivalAt = max(watcher.responseArrivalAt, s.now) + 4*busyLockInterval
			return watcher.responseArrivalAt >= end
		})
	})
}

const busyLockInterval = 400 * time.Millisecond

// runWatchFault releases a watched lock during a fault of the watcher's connection, which lasts until end.
func runWatchFault(s *simulation, startFault func(watcher *connection, end time.Duration)) {
	const busyLock, faultDuration = "busy", 40 * time.Second
	s.configureScript(1, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	watcher, writer := s.addClient(s.listGateways("a")), s.addClient(s.listGateways("a"), scriptDuration)
	busyWatch := &clientcore.Watch{Namespace: scriptNamespace, Name: busyLock}
	watcher.runStep(func() {
		watcher.core.StartWatch(busyWatch, nil)
		watcher.followPrefix(scriptNamespace, scriptLock)
	})
	end := s.now + faultDuration
	s.pollUntil(busyLockInterval, func() bool {
		writer.runStep(func() {
			writer.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: busyLock}, func(g *grant) { g.release("") })
		})
		return s.now >= end
	})
	s.waitForCondition("the prefix watch shows the holder", func() bool { return watcher.prefixWatch != nil && watcher.prefixWatch.table[scriptLock] != nil })

	startFault(watcher.connection, end)
	s.runFor(5 * time.Second)
	s.releaseLock(held)
	s.runFor(end - s.now - 10*time.Second)
	if !busyWatch.TakeState().GetStale() || !watcher.prefixWatch.Update.Stale {
		s.failCheck(checkLiveness, "both watches must be stale while the connection has no round trip")
	}
	s.waitForCondition("the watch of the lock is current", func() bool {
		state := busyWatch.TakeState()
		return state != nil && !state.Stale
	})
	s.waitUntil(s.checkPrefixWatchesCurrent)
	watcher.prefixWatch = nil
	s.finishScript()
}
