// Package clientcore holds the client's retry, session and deadline logic as a
// deterministic, single-threaded state machine without I/O. Package client and
// the simulator both drive it. docs/design/protocol.md states the rules it implements.
//
// A grant is valid until its deadline: the time at which a request was sent, plus
// the validity in its response. The server counts from a later instant, so no delay
// lets a grant outlast its session there. A deadline that has passed ends the grant
// for good. Each transmission has a higher request ID, and a retry keeps its acquire
// ID, so a delayed copy has no effect. See docs/design/session-safety.md.
//
// A driver calls Advance before it starts calls, and by NextDeadline. It passes
// in responses with Receive. After each step it sends TakeOutput to the gateway
// and runs TakeCompletions. Handlers run only from there, so they may call back
// into the core.
package clientcore

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// HandshakeID is a request ID that is reserved for a connection's first PING.
const HandshakeID = 1

// Core is the state of one client.
type Core struct {
	random *rand.Rand
	// now never exceeds the real time, so it is a safe send time for any request.
	// Invariant: every namespace session's deadline is after now.
	now      clock.Instant
	isClosed bool
	// disconnectCause is nil while there is a connection.
	disconnectCause error
	// process is nil unless the connection is to a host agent.
	process *meridianv1.ProcessName
	// directoryPosition is the latest that the current connection has reported.
	directoryPosition protocol.DirectoryPosition
	// redirectAddress is that of an EVENT_REDIRECT, if isRedirected.
	redirectAddress string
	isRedirected    bool

	lastRequestID uint64
	lastAcquireID uint64
	output        []byte
	completions   []Completion
	// request, attach and response are scratch space for encoding and decoding.
	attach   meridianv1.Attach
	request  meridianv1.Request
	response meridianv1.Response

	// maxAnsweredID is the highest ID of any response. hasReceivedAnswer is set if the last frame has raised it.
	maxAnsweredID     uint64
	hasReceivedAnswer bool
	// probeID is 0 unless the PING of the last SendProbe is unanswered.
	probeID uint64

	// callsByID has the calls whose latest transmission can still be answered.
	callsByID map[uint64]*call
	// awaiting has the calls that wait for a response or a connection, by dueAt.
	awaiting callList
	// parked has the queued acquisitions, established watches and deferred cleanups.
	parked callList
	// delayed has the calls that wait for a retry.
	delayed callHeap
	// suspended has those of them that EVENT_AVAILABLE resumes, by namespace.
	suspended map[string]*callList
	// waiters has the unfinished acquisitions that may be queued, by acquire ID.
	waiters map[uint64]*Acquisition
	// gapRepairs has one element for each namespace session that is repeating its waiters. None is due before gapRepairAt.
	gapRepairs  []*gapRepair
	gapRepairAt clock.Instant
	watches     watchMonitor

	shards                []*namespaceSessionShard
	namespaceSessionsByID map[uint64]*namespaceSession
	// maintenanceAt is no later than any namespace session's next renewal or expiry.
	maintenanceAt clock.Instant
	// wallOffset is the wall clock less now.
	wallOffset time.Duration
	// lastCommandAt is when any namespace session last sent a command.
	lastCommandAt clock.Instant
	// renewals has the unanswered RENEW requests, by ID.
	renewals map[uint64]renewal
	// electors has those that have started polling, until their sessions are closed.
	electors []*Elector
	// revocationDueAt is at most the earliest deadline of the electors' revoked grants.
	revocationDueAt clock.Instant
	renewalHook     func(namespace string, lowestRemaining time.Duration)
}

// New returns a core that has no connection yet. Session IDs come from random.
func New(now clock.Instant, random *rand.Rand) *Core {
	c := &Core{
		random:                random,
		now:                   now,
		disconnectCause:       errNotConnected,
		lastRequestID:         HandshakeID,
		callsByID:             map[uint64]*call{},
		suspended:             map[string]*callList{},
		waiters:               map[uint64]*Acquisition{},
		watches:               watchMonitor{calls: callList{linkIndex: namespaceSessionLink}},
		namespaceSessionsByID: map[uint64]*namespaceSession{},
		maintenanceAt:         clock.Never,
		revocationDueAt:       clock.Never,
		gapRepairAt:           clock.Never,
		renewals:              map[uint64]renewal{},
	}
	c.addShard(0)
	return c
}

// Now returns the latest time that was passed to the core.
func (c *Core) Now() clock.Instant { return c.now }

// Advance moves the time forward, and handles the expiries, renewals and retries
// that are due. It takes constant time if none is.
func (c *Core) Advance(now clock.Instant) {
	c.now = max(c.now, now)
	if c.now >= c.maintenanceAt {
		c.maintainNamespaceSessions()
	}
	if c.now >= c.watches.getNextDeadline() {
		c.checkWatches()
	}
	if c.now >= c.revocationDueAt {
		c.revocationDueAt = clock.Never
		for _, e := range c.electors {
			e.advanceRevocations()
		}
	}
	if c.now >= c.gapRepairAt {
		c.repairGaps()
	}
	c.retryDueCalls()
}

// NextDeadline returns when Advance must next be called, or clock.Never.
func (c *Core) NextDeadline() clock.Instant {
	deadline := min(c.maintenanceAt, c.revocationDueAt, c.gapRepairAt, c.watches.getNextDeadline())
	if c.awaiting.head != nil {
		deadline = min(deadline, c.awaiting.head.dueAt)
	}
	if len(c.delayed) > 0 {
		deadline = min(deadline, c.delayed[0].dueAt)
	}
	return deadline
}

// SetDirectoryPosition precedes SetConnected, with the position in the answer to the connection's first PING.
func (c *Core) SetDirectoryPosition(position protocol.DirectoryPosition) {
	c.directoryPosition = position
}

// SetConnected reports a new connection, which replaces any earlier one. All
// unfinished calls are sent again and all namespace sessions are renewed.
func (c *Core) SetConnected(now clock.Instant) {
	if c.disconnectCause == nil {
		c.SetDisconnected(errNotConnected)
	}
	c.Advance(now)
	c.disconnectCause, c.watches.pingID = nil, 0
	c.rebindNamespaceSessions()
	for _, call := range append(c.parked.collect(), c.awaiting.collect()...) {
		c.transmit(call)
	}
	for _, namespaceSession := range c.listNamespaceSessions() {
		c.scheduleRenewal(namespaceSession, c.now)
	}
	c.Advance(now)
}

// SetDisconnected reports that there is no connection, and discards the output.
// Calls that time out meanwhile fail with ErrUnavailable and cause.
func (c *Core) SetDisconnected(cause error) {
	c.disconnectCause = cmp.Or(cause, errNotConnected)
	c.output = c.output[:0]
	for _, call := range c.callsByID {
		call.id = 0
	}
	for call := c.awaiting.head; call != nil; call = call.links[coreLink].next {
		call.dueAt = min(call.dueAt, c.now.Add(unavailableTimeout))
	}
	c.resumeAllCalls()
	c.interruptWatches()
	clear(c.callsByID)
	clear(c.renewals)
}

// Receive handles the payload of a ResponseFrame, which it does not retain. now
// must have been read after the payload arrived. After an error, the driver must
// replace the connection.
func (c *Core) Receive(now clock.Instant, items []byte) error {
	c.Advance(now)
	c.hasReceivedAnswer = false
	for len(items) > 0 {
		item, rest, err := protocol.CutItem(items)
		if err == nil {
			c.response = meridianv1.Response{}
			err = c.response.UnmarshalVT(item)
		}
		if err != nil {
			return fmt.Errorf("decode response: %w", err)
		}
		if c.response.Id == 0 && c.response.Status != meridianv1.Status_STATUS_OK {
			return fmt.Errorf("the gateway ended the connection: %w", GetResponseError(&c.response))
		}
		c.dispatchResponse(&c.response)
		items = rest
	}
	c.Advance(now) // Sends the renewals and the repetitions that the responses made due.
	return nil
}

func (c *Core) dispatchResponse(response *meridianv1.Response) {
	if response.DirectoryIndex != 0 {
		c.directoryPosition = protocol.GetDirectoryPosition(response)
	}
	if response.Id > c.maxAnsweredID {
		c.maxAnsweredID, c.hasReceivedAnswer = response.Id, true
	}
	if response.Id == 0 {
		c.handleEvent(response)
	} else if call := c.callsByID[response.Id]; call != nil {
		c.handleCallResponse(call, response)
	} else if renewal, ok := c.renewals[response.Id]; ok {
		delete(c.renewals, response.Id)
		c.handleRenewalResponse(renewal, response)
	} else if response.Id == c.probeID {
		c.probeID = 0
	} else if response.Id == c.watches.pingID {
		c.watches.pingID = 0
		c.confirmRoundTrip(c.watches.pingedAt)
	}
}

// HasOutput reports whether TakeOutput would return requests.
func (c *Core) HasOutput() bool { return len(c.output) > 0 }

// TakeOutput returns the encoded Request items to send, in order. They may exceed
// one frame. The core takes ownership of spare, which may be nil, as its next buffer.
func (c *Core) TakeOutput(spare []byte) []byte {
	output := c.output
	c.output = spare[:0]
	return output
}

// CountAwaitedResponses returns the number of calls whose request is unanswered.
func (c *Core) CountAwaitedResponses() int { return c.awaiting.length }

// HasReceivedAnswer reports whether the last Receive has shown that a later request has reached the gateway.
// Events and pushed states do not.
func (c *Core) HasReceivedAnswer() bool { return c.hasReceivedAnswer }

// SendPing sends a PING. The core uses only the directory position of its response.
func (c *Core) SendPing() {
	c.request = meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}
	c.sendRequest(&c.request)
}

// SendProbe sends a PING whose answer HasPendingProbe reports. It replaces any earlier probe.
func (c *Core) SendProbe() {
	c.SendPing()
	c.probeID = c.lastRequestID
}

// HasPendingProbe reports whether the PING of the last SendProbe is unanswered.
func (c *Core) HasPendingProbe() bool { return c.probeID != 0 }

// sendRequest gives request the next ID, so IDs rise in wire order.
func (c *Core) sendRequest(request *meridianv1.Request) uint64 {
	c.lastRequestID++
	request.Id = c.lastRequestID
	if c.disconnectCause == nil {
		c.output = protocol.AppendItem(c.output, request)
	}
	return request.Id
}

// addJitter returns a random duration from half of limit to limit.
func (c *Core) addJitter(limit time.Duration) time.Duration {
	return limit - time.Duration(c.random.Int64N(int64(limit/2)+1))
}
