package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/test/exclusion"
)

// grant is what a client was told about one successful acquisition.
type grant struct {
	// For a singleUseCaller, client is nil and Acquisition has only the lock's path and the mode.
	*clientcore.Acquisition
	client      *client
	token       int64
	slot        int
	holderName  string
	holderClock *driftingClock
	names       []string
	ttl         time.Duration
	// outlivesProcess keeps the grant protected after its client has exited.
	outlivesProcess bool
	// isRevoked says that an operator has asked for the end of this grant alone.
	isRevoked bool
	// deadline is the last that the core reported. It stays in force after a loss
	// or the client's death, since an application may rely on it while it stops.
	deadline clock.Instant
	// validations holds the deadlines that ValidateToken gave out for the token.
	validations []validation
	// isReleased is set once the client starts a release or a close.
	isReleased            bool
	releaseAcknowledgedAt time.Duration
	values                []acknowledgedValue
}

type validation struct {
	clock    *driftingClock
	deadline clock.Instant
}

type acknowledgedValue struct {
	value          []byte
	acknowledgedAt time.Duration
}

// namespaceHistory is what all clients have learned about one namespace.
type namespaceHistory struct {
	// grants is in order of arrival. activeGrants includes all that are protected.
	grants, activeGrants []*grant
	grantsByToken        map[int64]*grant
	monitors             map[string]exclusion.Monitor
	maxTokens            highestTokens
	maxRevision          int64
	// tokenFloor is below the tokens of the current table and above those of
	// every table that was dropped.
	tokenFloor int64
	// forcedHolders has the name of each client for one of whose grants a forced release was sent.
	forcedHolders []string
}

// highestTokens has the highest token, from a grant or a read, of each lock in each mode.
type highestTokens map[lockInMode]int64

type lockInMode struct {
	name string
	mode exclusion.Mode
}

func (h highestTokens) recordToken(name string, mode exclusion.Mode, token int64) {
	h[lockInMode{name, mode}] = max(h[lockInMode{name, mode}], token)
}

// getConflictingToken returns the highest token of the lock name that supersedes a grant with mode and a lower token.
func (h highestTokens) getConflictingToken(name string, mode exclusion.Mode) (highest int64) {
	for key, token := range h {
		if key.name == name && key.mode.ConflictsWith(mode) {
			highest = max(highest, token)
		}
	}
	return highest
}

func (s *simulation) getHistory(namespace string) *namespaceHistory {
	if s.namespaces[namespace] == nil {
		s.namespaces[namespace] = &namespaceHistory{grantsByToken: map[int64]*grant{}, monitors: map[string]exclusion.Monitor{}, maxTokens: highestTokens{}}
	}
	return s.namespaces[namespace]
}

func (g *grant) String() string {
	return fmt.Sprintf("the grant of %s/%v to %s with token %#x", g.Namespace, g.names, g.holderName, g.token)
}

func (g *grant) Token() int64 { return g.token }

func (g *grant) getMode() exclusion.Mode {
	return exclusion.Mode{Shared: g.Mode.IsShared(), Permits: int(g.Mode.GetPermitCount()), Slot: g.slot}
}

func (g *grant) Valid() bool { return g.isProtected() }

// isProtected reports whether any client may now rely on the grant.
func (g *grant) isProtected() bool {
	return !g.isReleased && (g.holderClock.read() < g.deadline ||
		slices.ContainsFunc(g.validations, func(v validation) bool { return v.clock.read() < v.deadline }))
}

func (h *namespaceHistory) listProtectedGrants() []*grant {
	h.activeGrants = slices.DeleteFunc(h.activeGrants, func(g *grant) bool { return !g.isProtected() })
	return h.activeGrants
}

// listHolders returns the protected grants of the lock name.
func (h *namespaceHistory) listHolders(name string) (holders []*grant) {
	for _, g := range h.listProtectedGrants() {
		if slices.Contains(g.names, name) {
			holders = append(holders, g)
		}
	}
	return holders
}

// recordGrant checks a grant as its client receives it. An overlap of two grants
// includes the start of one, because recordDeadlines shows that loss is final.
func (s *simulation) recordGrant(g *grant) {
	history, token := s.getHistory(g.Namespace), g.Token()
	s.tracef("%s starts, valid for %s", g, g.deadline.Sub(g.holderClock.read()))
	s.countEvent("grants")
	if g.slot >= max(g.getMode().Permits, 1) {
		s.failCheck(checkOneHolder, "%s has slot %d in the mode %s", g, g.slot, g.Mode)
	}
	for _, name := range g.names {
		if !g.getMode().IsExclusive() && len(history.listHolders(name)) > 0 {
			s.countEvent(map[bool]string{true: "overlapping readers", false: "overlapping permits"}[g.Mode.IsShared()])
		}
		monitor := history.monitors[name]
		if previous, kind := monitor.CheckGrantInMode(g, g.getMode()); previous != nil && previous.Valid() {
			s.failCheck(checkOneHolder, "%s overlaps %s", g, previous)
		} else if previous != nil {
			s.failCheck(checkTokenOrder, "%s: %s follows %s", kind, g, previous)
		}
		history.monitors[name] = monitor
		// Tokens that only readers saw count too, and a namespace's locks share one sequence.
		if highest := history.maxTokens.getConflictingToken(name, g.getMode()); token < highest || history.grantsByToken[token] != nil {
			s.failCheck(checkTokenOrder, "%s follows token %#x of %s", g, highest, name)
		}
		history.maxTokens.recordToken(name, g.getMode(), token)
	}
	s.checkTokenIsUnique(g)
	if token < history.tokenFloor {
		s.failCheck(checkHandover, "%s started after its table was dropped", g)
	}
	history.maxRevision, history.grantsByToken[token] = max(history.maxRevision, token), g
	history.grants, history.activeGrants = append(history.grants, g), append(history.activeGrants, g)
}

// checkTokenIsUnique compares g with the grants of the other namespaces.
func (s *simulation) checkTokenIsUnique(g *grant) {
	for _, namespace := range slices.Sorted(maps.Keys(s.namespaces)) {
		if other := s.namespaces[namespace].grantsByToken[g.token]; other != nil && other.isProtected() {
			s.failCheck(checkTokenOrder, "%s shares its token with %s", g, other)
		}
	}
}

func (g *grant) recordEnd(cause error) {
	// The core gives up a grant up to this long before its deadline.
	const earlyLossMargin = 20 * time.Millisecond
	c, s := g.client, g.client.simulation
	s.tracef("%s ends: %v", g, cause)
	c.grants = slices.DeleteFunc(c.grants, func(other *grant) bool { return other == g })
	if g.isReleased = !errors.Is(cause, clientcore.ErrLockLost); g.isReleased {
		return
	}
	s.countEvent("lost grants")
	// A recovering global log reports the end of every session at once.
	mayEndEarly := g.isRevoked || slices.Contains(s.getHistory(g.Namespace).forcedHolders, g.holderName) || s.global.hasDiscardedHistory
	if remainder := g.deadline.Sub(c.clock.read()); remainder > earlyLossMargin && !mayEndEarly {
		s.failCheck(checkDurability, "%s was lost %s before its deadline: %v", g, remainder, cause)
	}
}

// recordDeadlines runs after each step of the client.
func (c *client) recordDeadlines() {
	now := c.clock.read()
	for _, g := range c.grants {
		if now >= g.deadline {
			c.simulation.failCheck(checkLossNotice, "%s continues %s after its deadline", g, now.Sub(g.deadline))
		}
		if g.deadline = g.Deadline(); g.deadline.Sub(now) > g.ttl {
			c.simulation.failCheck(checkLossNotice, "%s is valid for %s, which exceeds its TTL (%s)", g, g.deadline.Sub(now), g.ttl)
		}
	}
}

// checkLossNotices verifies that an idle client has no grant past its deadline.
func (c *client) checkLossNotices() {
	if !c.isStopped && len(c.mailbox) == 0 {
		c.recordDeadlines()
	}
}
