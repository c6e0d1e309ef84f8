package clientcore

// A cleanup is a RELEASE or a CANCEL, which retries until it is answered. During
// an outage every failed acquisition adds one, so independent retries would grow
// with the outage's length. Instead, one per attachment probes for all.

func (a *Acquisition) isCleanup() bool { return a.phase == phaseCanceling || a.phase == phaseReleasing }

// deferCleanup takes a cleanup that found the owner unavailable. It becomes the
// probe and should retry, or is parked until the probe is answered.
func (a *attachment) deferCleanup(cleanup *Acquisition) (shouldRetry bool) {
	if a.cleanupProbe == nil || a.cleanupProbe == cleanup {
		a.cleanupProbe = cleanup
		return true
	}
	cleanup.unschedule()
	cleanup.park()
	return false
}

// resumeCleanups sends the parked cleanups, after the probe was answered.
func (a *attachment) resumeCleanups() {
	a.cleanupProbe = nil
	core := a.session.core
	for _, call := range a.commands.collect() {
		if cleanup, ok := call.operation.(*Acquisition); ok && cleanup.isCleanup() && call.links[coreLink].list == &core.parked {
			core.transmit(call)
		}
	}
}
