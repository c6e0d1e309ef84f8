package clientcore

import (
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Observer follows one acquisition that the core has admitted. Its methods run
// synchronously, and must neither block nor call the core.
type Observer interface {
	ObserveStart()
	// ObserveResult takes nil for a grant.
	ObserveResult(err error)
	// ObserveEnd follows the grant's end hook.
	ObserveEnd(cause error)
}

// IsDeadlineLoss reports whether cause ended a grant because no renewal had arrived in time.
func IsDeadlineLoss(cause error) bool { return errors.Is(cause, errDeadlinePassed) }

// SetRenewalHook makes the core call hook whenever sessions of a namespace are due for
// renewal, even without a connection. hook has the restrictions of an Observer.
func (c *Core) SetRenewalHook(hook func(namespace string, lowestRemaining time.Duration)) {
	c.renewalHook = hook
}

// observeRenewal requires that all of due have one namespace.
func (c *Core) observeRenewal(due []*namespaceSession) {
	if c.renewalHook == nil {
		return
	}
	deadline := clock.Never
	for _, a := range due {
		deadline = min(deadline, a.deadline)
	}
	c.renewalHook(due[0].namespace, deadline.Sub(c.now))
}
