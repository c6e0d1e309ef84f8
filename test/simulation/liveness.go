package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// defaultLivenessTimeout is below the time for which a client renews an unused
// namespace session, whose expiry would otherwise hide an orphan lock.
const defaultLivenessTimeout = 30 * time.Second

// waitUntil runs the simulation until check returns nil.
func (s *simulation) waitUntil(check func() error) {
	// A global log that may have lost entries must first outlast every earlier grant.
	var recoveryWait time.Duration
	for startedAt := s.now; ; s.runFor(min(time.Millisecond+(s.now-startedAt)/8, 100*time.Millisecond)) {
		err := check()
		if err == nil {
			return
		}
		if round := s.directory.GetRecovery(); round != nil && !round.Verifying {
			drift := s.timing.MaxClockDrift
			recoveryWait = drift.AddMargin(drift.AddMargin(protocol.MaxDelegationDuration))
		}
		if s.directory.GetLongPrefixValidity() != nil && s.namespacePrefix == protocol.LongPrefix {
			recoveryWait = s.timing.MaxClockDrift.AddMargin(s.timing.MaxClockDrift.AddMargin(protocol.MaxLongTTL + protocol.MaxDelegationDuration))
		}
		if s.now-startedAt > s.livenessTimeout+recoveryWait {
			s.failCheck(checkLiveness, "after %s, %v", s.livenessTimeout+recoveryWait, err)
		}
	}
}

// waitForCondition is waitUntil for a condition that description states.
func (s *simulation) waitForCondition(description string, isMet func() bool) {
	errUnmet := errors.New("expected that " + description)
	s.waitUntil(func() error {
		if isMet() {
			return nil
		}
		return errUnmet
	})
}

// checkRecovery requires a complete recovery once faults have ended and holders
// have started to release.
func (s *simulation) checkRecovery() {
	s.tracef("faults have ended")
	for _, c := range s.clients {
		c.isStopped = c.isStopped || !slices.ContainsFunc(c.gateways, func(n *node) bool { return !n.isDestroyed })
	}
	s.waitUntil(s.checkMembersVote)
	s.waitUntil(s.checkCallsFinished)
	s.waitUntil(s.checkLocksFree)
	s.probeNamespaces()
	s.waitUntil(func() error { return errors.Join(s.checkWatchesCurrent(), s.checkPrefixWatchesCurrent()) })
	s.checkSessionExpiry()
	s.waitUntil(s.checkMembersVote)
	s.waitUntil(s.checkMembersConverged)
}

// isUnusedSpare is true of a group that may have been removed before all of its stores were created.
func (s *simulation) isUnusedSpare(g *group) bool {
	return s.hasSharedNodes && g.name == spareGroupName && directory.FindGroup(s.directory, g.name) == nil
}

func (s *simulation) checkMembersVote() error {
	for _, g := range s.groups {
		if s.isUnusedSpare(g) {
			continue
		}
		if g.findLeader() == nil && !g.isDestroyed() {
			return fmt.Errorf("group %s has no leader: %s", g.name, g.describeMembers())
		}
		for _, n := range g.nodes {
			if !n.isDestroyed && g.isMember(n) && !g.isVoting(n) {
				return fmt.Errorf("%s does not vote in group %s", n, g.name)
			}
		}
	}
	return nil
}

func (g *group) describeMembers() (descriptions []string) {
	for r := range g.iterateRoles {
		descriptions = append(descriptions, fmt.Sprintf("%s {%v}", r.node, r.member.GetStatus()))
	}
	return descriptions
}

func (s *simulation) checkMembersConverged() error {
	for _, g := range s.groups {
		if g.hasDiscardedHistory {
			clear(g.digestsByPosition)
		}
		leader := g.findLeader()
		for r := range g.iterateRoles {
			if !g.isMember(r.node) || leader == nil && s.isUnusedSpare(g) {
				continue
			}
			if leader == nil || r.member.Applied() != leader.member.Applied() {
				return fmt.Errorf("%s has not applied the log of a leader", r)
			}
			s.compareState(r)
		}
	}
	return nil
}

func (s *simulation) checkCallsFinished() error {
	for _, c := range s.listLiveClients() {
		if c.unfinishedCallCount+len(c.grants) > 0 {
			return fmt.Errorf("%s has %d unfinished calls and %d grants", c.name, c.unfinishedCallCount, len(c.grants))
		}
	}
	for _, c := range s.singleUseCallers {
		if c.isAlive() && !c.isIdle {
			return fmt.Errorf("%s has not finished acquire ID %d", c.name, c.lastAcquireID)
		}
	}
	return nil
}

// checkTables requires that each namespace is served from a table that isExpected.
func (s *simulation) checkTables(isExpected func(*meridianv1.NamespaceStatus) bool) error {
	for _, namespace := range s.directory.GetNamespaces() {
		if status := s.findTableStatus(namespace); namespace.Move != nil || !status.GetServing() || !isExpected(status) {
			return fmt.Errorf("namespace {%v} has the table {%v}", namespace, status)
		}
	}
	return nil
}

// findTableStatus returns the table of namespace at its owner's leader, or nil.
func (s *simulation) findTableStatus(namespace *meridianv1.Namespace) *meridianv1.NamespaceStatus {
	for _, g := range s.groups {
		if leader := g.findLeader(); g.name == namespace.Group && leader != nil {
			for _, status := range leader.replica.GetStatus().Namespaces {
				if status.Name == namespace.Name && status.Epoch == namespace.Epoch {
					return status
				}
			}
		}
	}
	return nil
}

func (s *simulation) checkLocksFree() error {
	return s.checkTables(func(status *meridianv1.NamespaceStatus) bool { return status.LockCount+status.WaiterCount == 0 })
}

// probeNamespaces acquires and releases a lock of each namespace through each gateway.
func (s *simulation) probeNamespaces() {
	remainingCount := 0
	for _, gateway := range s.selectNodes(func(n *node) bool { return n.IsGateway() && !n.isDestroyed }) {
		for _, namespace := range s.directory.Namespaces {
			remainingCount++
			s.addClient([]*node{gateway}, protocol.MinSessionTTL).probeNamespace(namespace.Name, func() { remainingCount-- })
		}
	}
	s.waitForCondition("each gateway serves each namespace", func() bool { return remainingCount == 0 })
}

// probeNamespace tries again after an error, since a deletion may be in flight.
func (c *client) probeNamespace(namespace string, onGrant func()) {
	isGranted := false
	c.simulation.pollUntil(exchangeTime, func() bool {
		c.runStep(func() {
			if isGranted || c.unfinishedCallCount > 0 {
				return
			}
			c.acquire(&clientcore.Acquisition{Namespace: namespace, Name: c.name, Wait: true, WaitForAvailability: true}, func(g *grant) {
				isGranted = true
				onGrant()
				g.release("")
			})
		})
		return isGranted
	})
}

// checkWatchesCurrent presumes that every watched lock is free.
func (s *simulation) checkWatchesCurrent() error {
	for _, c := range s.listLiveClients() {
		for _, w := range c.watches {
			if w.lastState == nil || w.lastState.Held || w.lastState.Stale {
				return fmt.Errorf("the watch of %s on the free lock %s/%s shows {%v}", c.name, w.Namespace, w.Name, w.lastState)
			}
		}
	}
	return nil
}

// checkSessionExpiry kills every client. In some runs, no regional leader then
// stays for as long as a TTL.
func (s *simulation) checkSessionExpiry() {
	for _, c := range s.clients {
		c.isStopped = true
	}
	for _, c := range s.singleUseCallers {
		c.hasEnded = true
	}
	if s.random.drawBool(0.1) {
		defer s.rotateLeaders()()
	}
	s.waitUntil(func() error {
		return s.checkTables(func(status *meridianv1.NamespaceStatus) bool { return status.SessionCount == 0 })
	})
}

// rotateLeaders hands over every regional leadership three times per shortest TTL.
func (s *simulation) rotateLeaders() (stop func()) {
	isStopped := false
	s.pollUntil(protocol.MinSessionTTL/3, func() bool {
		for _, g := range s.groups {
			if leader := g.findLeader(); !isStopped && leader != nil && g != s.global {
				leader.post(func() { leader.member.TransferLeadership(nil) })
			}
		}
		return isStopped
	})
	return func() { isStopped = true }
}
