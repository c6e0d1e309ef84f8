package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Session is a TTL and a label, with one namespace session for each namespace in use.
// It outlives its namespace sessions.
type Session struct {
	// OutlivesProcess keeps the session from being bound to its process. It must be set before the first command.
	OutlivesProcess bool
	// StopTimeout is how long a close waits for the release of the grants that it ends, before it frees their locks.
	StopTimeout time.Duration

	core  *Core
	ttl   time.Duration
	label string
	// namespaceSessions is sorted by namespace. None has ended.
	namespaceSessions []*namespaceSession
	isClosed          bool
	// mayReduceTTL says that the cluster has accepted ttl, or that the session's elector has been a spare.
	// reducedTTL replaces ttl during reduceTTL.
	mayReduceTTL bool
	reducedTTL   time.Duration
}

// NewSession returns a session without namespace sessions. ttl is rounded down to
// whole milliseconds, as on the wire.
func (c *Core) NewSession(ttl time.Duration, label string) (*Session, error) {
	if c.isClosed {
		return nil, ErrClosed
	}
	if ttl < protocol.MinSessionTTL {
		return nil, fmt.Errorf("%w: session TTL (%s) must be at least %s", ErrInvalidArgument, ttl, protocol.MinSessionTTL)
	}
	if err := protocol.ValidateLabel(label); err != nil {
		return nil, wrapInvalidArgument(err)
	}
	return &Session{core: c, ttl: clock.FromMilliseconds(clock.ToMilliseconds(ttl)), label: label}, nil
}

func (s *Session) findNamespaceSession(namespace string) (index int, found bool) {
	return slices.BinarySearchFunc(s.namespaceSessions, namespace, func(a *namespaceSession, namespace string) int {
		return strings.Compare(a.namespace, namespace)
	})
}

// bindCall adds call to the namespace session for namespace, which is created if necessary.
func (s *Session) bindCall(call *call, namespace string) {
	index, found := s.findNamespaceSession(namespace)
	// An unconfirmed namespace session has no renewal times at which its age is tested.
	if found && !s.namespaceSessions[index].isConfirmed() && s.core.isTooOldToReuse(s.namespaceSessions[index]) {
		s.core.endNamespaceSession(s.namespaceSessions[index], errDeadlinePassed)
		found = false
	}
	if !found {
		s.namespaceSessions = slices.Insert(s.namespaceSessions, index, s.core.newNamespaceSession(s, namespace))
	}
	call.namespaceSession, call.sendCount = s.namespaceSessions[index], 0
	call.namespaceSession.commands.moveToBack(call)
}

func (s *Session) removeNamespaceSession(namespace string) {
	index, _ := s.findNamespaceSession(namespace)
	s.namespaceSessions = slices.Delete(s.namespaceSessions, index, index+1)
}
