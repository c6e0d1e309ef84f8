package load

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/result"
)

// closedLoopBackoff delays a closed loop after a failure, which may be synchronous.
const closedLoopBackoff = 5 * time.Millisecond

// cycle is one try, hold and release, driven by completion callbacks. A contended
// try is followed by one try of another key, so that skew does not lower the rate
// of operations.
type cycle struct {
	run     *run
	session *session
	// home is set in a closed loop, which draws one of its namespaces for each repetition. A loop
	// that stayed in one namespace would send the most to those that are served fastest.
	home *session
	// pacer is nil in a closed loop, which releases at once and then repeats.
	pacer *pacer

	key        key
	isFallback bool
	holder     holder
	// scheduled is the time from which the current request's latency counts.
	scheduled time.Duration

	// The method values are bound once, because binding allocates.
	onAcquire func(driver.Grant, error)
	onRelease func(error)
}

func (r *run) newCycle(session *session, pacer *pacer) *cycle {
	r.outstandingCount.Add(1)
	c := &cycle{run: r, session: session, pacer: pacer}
	c.onAcquire, c.onRelease = c.handleAcquire, c.handleRelease
	return c
}

func (r *run) startClosedLoops(region *region, count int) {
	for index := range count {
		home := region.sessions[index%len(region.sessions)]
		loop := r.newCycle(home.drawNamespace(), nil)
		loop.home = home
		loop.sendAcquire(r.readClock())
	}
}

func (c *cycle) sendAcquire(scheduled time.Duration) {
	if rand.Float64() < c.run.traffic.WaitShare && c.run.keys.historyBudget.Add(-1) >= 0 {
		c.key, c.scheduled = c.run.keys.queued[c.session.namespaceIndex].drawKey(c.run.keys.skew), scheduled
		go c.waitForLock()
		return
	}
	c.key, c.isFallback, c.scheduled = c.run.keys.drawKey(c.session.namespaceIndex), false, scheduled
	c.session.TryAcquire(c.key.path, c.onAcquire)
}

func (c *cycle) handleAcquire(grant driver.Grant, err error) {
	now := c.run.readClock()
	switch {
	case err == nil:
		c.recordSample(result.LocalAcquire, result.RemoteAcquire, now)
		c.holder, c.scheduled = newHolder(grant, now), now
		if rand.Float64() < c.run.traffic.ReadShare {
			go c.readAndRelease()
			return
		}
		if c.pacer == nil || c.run.traffic.HoldTime == 0 {
			c.sendRelease()
			return
		}
		c.scheduled += c.run.traffic.HoldTime
		c.pacer.scheduleRelease(c)
	case errors.Is(err, driver.ErrLocked):
		c.recordSample(result.ContendedTry, result.ContendedTry, now)
		if c.isFallback {
			c.finishCycle(now, false)
			return
		}
		c.key, c.isFallback, c.scheduled = c.run.keys.drawFallbackKey(c.session.namespaceIndex), true, now
		c.session.TryAcquire(c.key.path, c.onAcquire)
	default:
		c.run.recordError(c.session, err)
		c.finishCycle(now, false)
	}
}

func (c *cycle) sendRelease() {
	c.run.checkHolder(c.session, c.key, c.holder)
	c.holder.grant.Release(c.onRelease)
}

func (c *cycle) handleRelease(err error) {
	now := c.run.readClock()
	if err != nil {
		c.run.recordError(c.session, err)
	} else {
		c.recordSample(result.LocalRelease, result.RemoteRelease, now)
	}
	c.finishCycle(now, err == nil)
}

func (c *cycle) recordSample(localClass, remoteClass result.Class, completed time.Duration) {
	class := localClass
	if c.session.homeRegion != c.session.clientRegion {
		class = remoteClass
	}
	c.run.recorder.recordSample(c.session, class, c.scheduled, completed)
}

func (c *cycle) finishCycle(now time.Duration, succeeded bool) {
	switch {
	case c.pacer != nil || c.run.stopped.Load():
		c.run.outstandingCount.Add(-1)
	case succeeded:
		c.session = c.home.drawNamespace()
		c.sendAcquire(now)
	default:
		time.AfterFunc(closedLoopBackoff, func() { c.sendAcquire(c.run.readClock()) })
	}
}
