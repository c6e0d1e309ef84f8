package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Session is a TTL and a label, with one attachment for each namespace in use.
// It outlives its attachments.
type Session struct {
	// OutlivesProcess keeps the session from being bound to its process. It must be set before the first command.
	OutlivesProcess bool

	core  *Core
	ttl   time.Duration
	label string
	// attachments is sorted by namespace. None has ended.
	attachments []*attachment
	isClosed    bool
	// isAbandoned stops the renewals.
	isAbandoned bool
}

// NewSession returns a session without attachments. ttl is rounded down to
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

func (s *Session) findAttachment(namespace string) (index int, found bool) {
	return slices.BinarySearchFunc(s.attachments, namespace, func(a *attachment, namespace string) int {
		return strings.Compare(a.namespace, namespace)
	})
}

// bindCall adds call to the attachment for namespace, which is created if necessary.
func (s *Session) bindCall(call *call, namespace string) {
	index, found := s.findAttachment(namespace)
	// An unconfirmed attachment has no renewal times at which its age is tested.
	if found && !s.attachments[index].isConfirmed() && s.core.isTooOldToReuse(s.attachments[index]) {
		s.core.endAttachment(s.attachments[index], errDeadlinePassed)
		found = false
	}
	if !found {
		s.attachments = slices.Insert(s.attachments, index, s.core.newAttachment(s, namespace))
	}
	call.attachment, call.sendCount = s.attachments[index], 0
	call.attachment.commands.moveToBack(call)
}

func (s *Session) removeAttachment(namespace string) {
	index, _ := s.findAttachment(namespace)
	s.attachments = slices.Delete(s.attachments, index, index+1)
}
