package clientcore

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// A cleanup is a RELEASE or a CANCEL, which retries until it is answered. During
// an outage every failed acquisition adds one, so independent retries would grow
// with the outage's length. Instead, one per namespace session retries for all.

func (a *Acquisition) isCleanup() bool { return a.phase == phaseCanceling || a.phase == phaseReleasing }

// deferCleanup takes a cleanup that found the owner unavailable. It becomes the
// one that retries, or is parked until that one is answered.
func (a *namespaceSession) deferCleanup(cleanup *Acquisition) (shouldRetry bool) {
	if a.retryingCleanup == nil || a.retryingCleanup == cleanup {
		a.retryingCleanup = cleanup
		return true
	}
	cleanup.unschedule()
	cleanup.suspendTimeout()
	return false
}

// isRejectedUnexecuted reports a rejection whose cause may pass while the namespace session
// lives: a gateway's stale directory, missing rights, or a TTL above the limit.
func isRejectedUnexecuted(status meridianv1.Status) bool {
	return status == meridianv1.Status_STATUS_NOT_FOUND || status == meridianv1.Status_STATUS_PERMISSION_DENIED ||
		status == meridianv1.Status_STATUS_INVALID_ARGUMENT
}

// parkRejectedCleanup keeps cleanup until a renewal succeeds. Until then the
// session's expiry does its work; afterwards its lock would be an orphan.
func (a *namespaceSession) parkRejectedCleanup(cleanup *Acquisition) {
	a.hasRejectedCleanups = true
	cleanup.unschedule()
	cleanup.suspendTimeout()
}

// resumeCleanups sends the parked cleanups.
func (a *namespaceSession) resumeCleanups() {
	a.retryingCleanup, a.hasRejectedCleanups = nil, false
	core := a.session.core
	for _, call := range a.commands.collect() {
		if cleanup, ok := call.operation.(*Acquisition); ok && cleanup.isCleanup() && call.links[coreLink].list == &core.parked {
			core.transmit(call)
		}
	}
}
