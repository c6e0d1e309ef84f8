package simulation

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// addClient starts a client that has one session for each of ttls.
func (s *simulation) addClient(gateways []*node, ttls ...time.Duration) *client {
	c := s.newClient(fmt.Sprint("client", len(s.clients)), gateways)
	for _, ttl := range ttls {
		c.sessions = append(c.sessions, c.openSession(ttl))
	}
	s.clients = append(s.clients, c)
	return c
}

// session is labeled with the name of its client.
type session struct {
	*clientcore.Session
	ttl time.Duration
}

func (c *client) openSession(ttl time.Duration) session {
	opened, err := c.core.NewSession(ttl, c.name)
	c.simulation.requireNoError(err)
	opened.OutlivesProcess = c.agent != nil && c.simulation.random.drawBool(c.agent.bypassProbability)
	return session{opened, ttl}
}

// acquire calls onGrant, after the checks, if acquisition succeeds.
func (c *client) acquire(acquisition *clientcore.Acquisition, onGrant func(*grant)) {
	s := c.simulation
	owner := drawItem(s.random, c.sessions...)
	names := append([]string{acquisition.Name}, acquisition.AdditionalNames...)
	s.tracef("%s acquires %s/%v, wait %t", c.name, acquisition.Namespace, names, acquisition.Wait)
	owner.Acquire(acquisition, c.trackCall(func(err error) {
		if err != nil {
			s.tracef("%s did not acquire %s/%v: %v", c.name, acquisition.Namespace, names, err)
		} else if acquisition.Deadline() != 0 { // One frame can both start and end a grant.
			granted := c.trackGrant(acquisition, names, owner.ttl)
			granted.outlivesProcess = owner.OutlivesProcess
			onGrant(granted)
		}
	}))
}

// trackGrant checks a grant now, and until it ends.
func (c *client) trackGrant(acquisition *clientcore.Acquisition, names []string, ttl time.Duration) *grant {
	granted := &grant{
		Acquisition: acquisition, client: c, token: acquisition.Token(), slot: acquisition.Slot(), holderName: c.name, holderClock: c.clock,
		names: names, ttl: ttl, deadline: acquisition.Deadline(),
	}
	c.simulation.recordGrant(granted)
	c.grants = append(c.grants, granted)
	granted.SetEndHook(granted.recordEnd)
	return granted
}

func (g *grant) release(successor string) {
	s := g.client.simulation
	g.Release(successor, g.client.trackCall(func(err error) {
		if err == nil && g.releaseAcknowledgedAt == 0 {
			g.releaseAcknowledgedAt = s.now
		}
	}))
}

// proclaim sets a value that sorts after the grant's earlier ones.
func (g *grant) proclaim() {
	s := g.client.simulation
	value := s.newValue()
	g.Proclaim(&clientcore.Proclamation{Value: value}, g.client.trackCall(func(err error) {
		if err == nil {
			s.countEvent("proclamations")
			g.values = append(g.values, acknowledgedValue{value, s.now})
		}
	}))
}

func (s *simulation) newValue() []byte { return binary.BigEndian.AppendUint64(nil, uint64(s.now)) }
