package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/result"
)

// This file has the traffic that a mixed workload adds to tries and releases:
// further namespaces, reads, waits and watches.

// planOtherNamespaces sets home.otherNamespaces, from the seed and the session's
// position in the fleet. Popular namespaces may be drawn more than once.
func (w *Worker) planOtherNamespaces(home *session, fleetIndex int) {
	population := w.options.Population
	random := rand.New(rand.NewPCG(population.Seed, uint64(fleetIndex)<<16|uint64(home.clientRegion)))
	for range population.OtherNamespacesPerSession {
		other := w.placeSession(int(home.clientRegion), random.Float64(), random.Float64(), random.Float64())
		other.Session, other.connection = home.Session, home.connection
		home.otherNamespaces = append(home.otherNamespaces, other)
	}
}

// drawNamespace returns s or one of s.otherNamespaces, with equal probability.
func (s *session) drawNamespace() *session {
	if index := rand.IntN(len(s.otherNamespaces) + 1); index < len(s.otherNamespaces) {
		return s.otherNamespaces[index]
	}
	return s
}

// waitForLock blocks in the queue of the cycle's lock.
func (c *cycle) waitForLock() {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	c.handleAcquire(c.session.Campaign(ctx, c.key.path))
}

// readAndRelease checks that a read of the held lock returns the grant's token.
func (c *cycle) readAndRelease() {
	token, err := int64(0), errors.New("the driver does not support reads")
	if reader, ok := c.session.connection.(driver.Reader); ok {
		token, err = reader.GetToken(context.Background(), c.key.path)
	}
	now, grant := c.run.readClock(), c.holder.grant
	switch {
	case err != nil:
		c.run.recordError(c.session, err)
	case token != grant.Token() && grant.Remaining() > 0:
		c.run.recordViolation(c.key.path, fmt.Errorf("a read returned token %d while token %d was valid", token, grant.Token()))
	default:
		c.recordSample(result.LocalRead, result.RemoteRead, now)
	}
	c.scheduled = now
	c.sendRelease()
}

// startWatches makes random sessions of region watch the shared keys that they try.
func (r *run) startWatches(ctx context.Context, tasks *sync.WaitGroup, region *region) {
	for range r.worker.getShare(r.traffic.WatchCount, region) {
		session := region.sessions[rand.IntN(len(region.sessions))].drawNamespace()
		key := r.keys.shared[session.namespaceIndex].drawKey(r.keys.skew)
		tasks.Go(func() { r.repeatParticipation(ctx, r.observeElection, session, key) })
	}
}
