package multiplexer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// firstCloseID exceeds the IDs that a client uses, so a close is never taken for a delayed
	// duplicate, whatever the process sent on other connections.
	firstCloseID = protocol.MaxRequestID - 1<<48
	// maxUnansweredPerExit keeps a process with many sessions from filling the connection.
	maxUnansweredPerExit = 1024
	// A rejected close is retried after a quarter of the time since the exit, within these limits.
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// closeTimeout is the longest TTL. After it, expiry has done the work of a close.
	closeTimeout = protocol.MaxLongTTL
)

// closer repeats the CLOSE_SESSION requests of exited processes until they are answered.
type closer struct {
	exits      []*exit
	unanswered map[uint64]transmission
	lastID     uint64
	// dueAt is when sendCloses must next run.
	dueAt clock.Instant
}

// exit holds the unfinished closes of one stream.
type exit struct {
	exitedAt clock.Instant
	// rejected joins unsent at retryAt.
	unsent, rejected []*meridianv1.Request
	retryAt          clock.Instant
	unansweredCount  int
}

type transmission struct {
	exit    *exit
	request *meridianv1.Request
}

func newCloser() closer {
	return closer{unanswered: map[uint64]transmission{}, lastID: firstCloseID, dueAt: clock.Never}
}

// addExit names each namespace session by its attach, so a close also follows a first command
// whose response, with the incarnation, never arrived.
func (c *closer) addExit(now clock.Instant, bindings map[namespaceSessionKey]*meridianv1.Attach) {
	e := &exit{exitedAt: now, retryAt: clock.Never}
	for key, attach := range bindings {
		e.unsent = append(e.unsent, &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Namespace: key.namespace, SessionId: key.sessionID, Attach: attach,
		})
	}
	slices.SortFunc(e.unsent, func(a, b *meridianv1.Request) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.SessionId, b.SessionId))
	})
	c.exits = append(c.exits, e)
}

// sendCloses sends the closes that are due, and drops the exits that are finished or timed out.
func (m *Multiplexer) sendCloses() {
	c := &m.closer
	c.exits = slices.DeleteFunc(c.exits, func(e *exit) bool {
		if m.now.Sub(e.exitedAt) < closeTimeout {
			return len(e.unsent)+len(e.rejected)+e.unansweredCount == 0
		}
		maps.DeleteFunc(c.unanswered, func(_ uint64, sent transmission) bool { return sent.exit == e })
		return true
	})
	c.dueAt = clock.Never
	for _, e := range c.exits {
		if e.retryAt <= m.now {
			e.unsent, e.rejected, e.retryAt = append(e.unsent, e.rejected...), nil, clock.Never
		}
		for ; m.IsConnected() && len(e.unsent) > 0 && e.unansweredCount < maxUnansweredPerExit; e.unsent = e.unsent[1:] {
			c.lastID++
			e.unansweredCount++
			e.unsent[0].Id, c.unanswered[c.lastID] = c.lastID, transmission{e, e.unsent[0]}
			m.sendOwnRequest(e.unsent[0])
		}
		c.dueAt = min(c.dueAt, e.retryAt, e.exitedAt.Add(closeTimeout))
	}
}

func (c *closer) handleResponse(now clock.Instant, response *meridianv1.Response) {
	sent, found := c.unanswered[response.Id]
	if !found {
		return
	}
	delete(c.unanswered, response.Id)
	e := sent.exit
	e.unansweredCount--
	c.dueAt = now
	switch response.Status {
	case meridianv1.Status_STATUS_RETRY, meridianv1.Status_STATUS_UNAVAILABLE, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED:
		e.rejected = append(e.rejected, sent.request)
		e.retryAt = min(e.retryAt, now.Add(min(max(now.Sub(e.exitedAt)/4, minRetryDelay), maxRetryDelay)))
	default:
	}
}

// requeueUnanswered follows the loss of the connection.
func (c *closer) requeueUnanswered() {
	for _, id := range slices.Sorted(maps.Keys(c.unanswered)) {
		sent := c.unanswered[id]
		sent.exit.unsent, sent.exit.unansweredCount = append(sent.exit.unsent, sent.request), 0
	}
	clear(c.unanswered)
}
