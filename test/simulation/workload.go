package simulation

import (
	"context"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxCallsPerClient   = 5
	maxWatchesPerClient = 2
)

var lockNames = []string{"x", "y", "z", "a/name/that/is/too/long/to/fit/in/a/lock/record"}

// operations are what a client does besides acquireRandomLocks. A run uses a subset.
var operations = []func(*client){
	func(c *client) { c.readLock(c.simulation.drawNamespace(), c.simulation.drawLockName()) },
	(*client).validateRecentToken,
	(*client).listRandomKind,
	(*client).toggleWatch,
	(*client).proclaimRandomGrant,
	(*client).replaceSession,
	(*client).forceRelease,
}

// startWorkload adds a client that runs random operations until faults end.
func (s *simulation) startWorkload() {
	c := s.addClient(s.listGateways(s.drawRegion()), s.drawTTL(), s.drawTTL())
	interval := s.random.drawLogDuration(25*time.Millisecond, 400*time.Millisecond)
	var runOperation func()
	runOperation = func() {
		if s.now >= s.faultsEndAt {
			return
		}
		c.runStepAt(s.now+s.random.drawDuration(0, 2*interval), runOperation)
		switch {
		case c.unfinishedCallCount >= maxCallsPerClient && s.random.drawBool(0.9):
		case len(s.operations) == 0 || s.random.drawBool(0.5):
			c.acquireRandomLocks()
		default:
			drawItem(s.random, s.operations...)(c)
		}
	}
	c.runStep(runOperation)
	if s.hasPrefixWatches {
		c.runStep(c.startPrefixWatch)
	}
}

func (s *simulation) drawRegion() string { return formatRegion(s.random.IntN(len(s.groupSizes))) }

// drawNamespace and drawLockName favor low indexes, which creates contention.
func (s *simulation) drawNamespace() string {
	return s.formatNamespace(s.random.IntN(1 + s.random.IntN(len(s.policies))))
}

func (s *simulation) drawLockName() string {
	return lockNames[s.random.IntN(1+s.random.IntN(len(lockNames)))]
}

func (s *simulation) getLongestTTL() time.Duration {
	return max(clock.FromMilliseconds(s.directory.GetDurationMs()), protocol.MinSessionTTL, s.maxTTL)
}

func (s *simulation) drawTTL() time.Duration {
	return drawItem(s.random, protocol.MinSessionTTL, s.getLongestTTL())
}

func (s *simulation) drawReleaseTime() time.Duration {
	holdTime := s.random.drawLogDuration(2*time.Millisecond, drawItem(s.random, 100*time.Millisecond, 4*time.Second))
	return min(s.now+holdTime, s.faultsEndAt)
}

func (c *client) acquireRandomLocks() {
	s := c.simulation
	acquisition := &clientcore.Acquisition{
		Namespace: s.drawNamespace(), Name: s.drawLockName(), Wait: s.random.drawBool(0.5), WaitForAvailability: s.random.drawBool(0.3),
	}
	if s.random.drawBool(0.15) {
		acquisition.AdditionalNames = slices.DeleteFunc(drawSubset(s.random, lockNames, 0.5), func(name string) bool { return name == acquisition.Name })
	}
	successor := ""
	acquisition.Mode = s.drawMode(acquisition.Name, 1+len(acquisition.AdditionalNames))
	if len(acquisition.AdditionalNames) == 0 && acquisition.Mode == protocol.ModeExclusive && s.random.drawBool(0.3) {
		acquisition.Value, successor = s.newValue(), drawItem(s.random, "", drawItem(s.random, s.clients...).name)
	}
	c.acquire(acquisition, func(g *grant) { c.runStepAt(s.drawReleaseTime(), func() { g.release(successor) }) })
	if s.random.drawBool(0.5) {
		c.runStepAt(s.now+s.random.drawLogDuration(time.Millisecond, 2*time.Second), func() { acquisition.Cancel(context.Canceled) })
	}
}

// drawRecentGrant returns nil if the namespace that it draws has had no grant.
func (s *simulation) drawRecentGrant() *grant {
	grants := s.getHistory(s.drawNamespace()).grants
	if len(grants) == 0 {
		return nil
	}
	return drawItem(s.random, grants[max(len(grants)-len(lockNames), 0):]...)
}

func (c *client) validateRecentToken() {
	if g := c.simulation.drawRecentGrant(); g != nil {
		c.validateToken(g)
	}
}

func (c *client) listRandomKind() {
	kind := drawItem(c.simulation.random, meridianv1.ListKind_LIST_KIND_LOCKS, meridianv1.ListKind_LIST_KIND_LOCKS,
		meridianv1.ListKind_LIST_KIND_WAITERS, meridianv1.ListKind_LIST_KIND_SESSIONS)
	if c.simulation.hasLockModes && c.simulation.random.drawBool(0.5) {
		kind = meridianv1.ListKind_LIST_KIND_HOLDERS
	}
	c.startRead(c.simulation.drawNamespace()).listPages(kind, "", nil)
}

func (c *client) toggleWatch() {
	if len(c.watches) == maxWatchesPerClient {
		c.watches[0].Cancel(context.Canceled)
	} else {
		c.startWatch(c.simulation.drawNamespace(), c.simulation.drawLockName())
	}
}

func (c *client) proclaimRandomGrant() {
	if len(c.grants) == 0 {
		return
	}
	if g := drawItem(c.simulation.random, c.grants...); len(g.names) == 1 {
		g.proclaim()
	}
}

func (c *client) replaceSession() {
	if s := c.simulation; s.random.drawBool(0.3) {
		index := s.random.IntN(len(c.sessions))
		s.countEvent("closed sessions")
		c.sessions[index].Close(c.trackCall(func(error) {}))
		c.sessions[index] = c.openSession(s.drawTTL())
	}
}

func (c *client) forceRelease() {
	s := c.simulation
	g := s.drawRecentGrant()
	if g == nil || s.random.drawBool(0.8) {
		return
	}
	history := s.getHistory(g.Namespace)
	history.forcedHolders = append(history.forcedHolders, g.holderName)
	request := &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Namespace: g.Namespace, Name: g.Name, Token: g.Token(),
	}
	c.sendQuery(request, func(_ *clientcore.Query, err error) {
		if err == nil {
			s.countEvent("forced releases")
		}
	})
}
