package clientcore

import (
	"container/heap"
	"maps"
	"slices"
	"time"
)

// maxSuspension bounds the wait for EVENT_AVAILABLE, so that a call also learns of other changes, such as a lost right.
const maxSuspension = 30 * time.Second

// suspendCall delays the retry of call until the gateway announces that namespace is available.
func (c *Core) suspendCall(call *call, namespace string) {
	call.recordInterruption()
	call.unschedule()
	call.dueAt, call.backoffStep = c.now.Add(c.addJitter(maxSuspension)), 0
	heap.Push(&c.delayed, call)
	if c.suspended[namespace] == nil {
		c.suspended[namespace] = &callList{}
	}
	c.suspended[namespace].moveToBack(call)
}

func (c *Core) resumeCalls(namespace string) {
	if calls := c.suspended[namespace]; calls != nil {
		delete(c.suspended, namespace)
		for _, call := range calls.collect() {
			c.transmit(call)
		}
	}
}

// resumeAllCalls follows the loss of the connection that would have brought their events.
func (c *Core) resumeAllCalls() {
	for _, namespace := range slices.Sorted(maps.Keys(c.suspended)) {
		c.resumeCalls(namespace)
	}
}
