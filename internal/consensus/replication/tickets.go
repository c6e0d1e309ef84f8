package replication

// Clients and gateways repeat an admin call, and any copy may be delayed without bound. So
// a call that changes something needs a ticket: a random number that exists only in the
// memory of the member that executes the call, for one term, one answer and ticketLifetime.
//
// Invariant: once a copy has been answered, no other copy with its ticket takes effect.

import (
	"maps"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	ticketLifetime = protocol.AdminCallTimeout
	// maxTicketsPerNode is several times what one identity can request through one gateway in ticketLifetime.
	maxTicketsPerNode = 16384
	// ticketScanInterval keeps the cost of a request independent of the number of tickets.
	ticketScanInterval = time.Second
	// nodesVersionMask selects the bits of a ticket that are from Membership.NodesVersion at its issue.
	nodesVersionMask = 1<<16 - 1
	// logIndexMask selects the bits that are from the applied log index at its issue, shifted left by logIndexShift.
	logIndexMask  = 1<<28 - 1<<16
	logIndexShift = 6
)

// ticket is the permission to execute one request once.
type ticket struct {
	// call is the latest copy, which gets the answer.
	call               *peerpb.AdminCall
	expiresAt          clock.Instant
	term, nodesVersion uint64
	// isProposed means that only the log can decide the outcome.
	isProposed bool
}

// AdmitAdminCall reports whether the caller must now execute call. Otherwise it has forwarded
// the call to the leader, answered it, or dropped it, in which case its gateway sends it again.
// findResult, if not nil, returns the response to a call that the state machine has executed, or nil.
func (m *Member) AdmitAdminCall(call *peerpb.AdminCall, findResult func(*peerpb.AdminCall) *meridianv1.Response) bool {
	switch issued := m.tickets[call.Ticket]; {
	case call.Request.GetNode() == "" && !m.isLeader:
		m.forwardAdminCall(call)
	case protocol.IsAdminQuery(call.Request):
		return true
	case call.Ticket == 0:
		m.issueTicket(call, findResult)
	case issued == nil || m.hasExpired(issued):
		m.answerExpiredTicket(call, findResult)
	case !issued.call.Request.EqualVT(call.Request):
		response := &meridianv1.Response{Status: meridianv1.Status_STATUS_INVALID_ARGUMENT, Message: "ticket was issued for another request"}
		m.sendAdminReply(call.Gateway, &peerpb.AdminReply{Id: call.Id, Response: response})
	default:
		issued.call = call
		return !issued.isProposed
	}
	return false
}

func (m *Member) issueTicket(call *peerpb.AdminCall, findResult func(*peerpb.AdminCall) *meridianv1.Response) {
	if now := m.environment.Now(); now >= m.nextTicketScanAt {
		m.nextTicketScanAt = now.Add(ticketScanInterval)
		maps.DeleteFunc(m.tickets, func(_ uint64, issued *ticket) bool { return m.hasExpired(issued) })
	}
	if len(m.tickets) >= maxTicketsPerNode*len(m.environment.Config().Nodes) {
		return
	}
	if m.tickets == nil {
		m.tickets = map[uint64]*ticket{}
	}
	number := 1<<63 | m.environment.Random().Uint64()&^(logIndexMask|nodesVersionMask) |
		uint64(m.Applied().Index)<<logIndexShift&logIndexMask | m.Membership().GetNodesVersion()&nodesVersionMask
	if m.tickets[number] != nil || findResult != nil && findResult(&peerpb.AdminCall{Ticket: number, Request: call.Request}) != nil {
		return // The gateway's next copy gets another number.
	}
	m.tickets[number] = &ticket{call: call, expiresAt: m.environment.Now().Add(ticketLifetime), term: m.Term(), nodesVersion: m.Membership().GetNodesVersion()}
	m.sendAdminReply(call.Gateway, &peerpb.AdminReply{Id: call.Id, Ticket: number})
}

// CountEntriesSinceTicket returns how many entries were applied since the issue of the ticket number, modulo 2^22.
// The result is up to 1,023 too high.
func (m *Member) CountEntriesSinceTicket(number uint64) int {
	return int((uint64(m.Applied().Index)<<logIndexShift - number&logIndexMask) & (logIndexMask | nodesVersionMask) >> logIndexShift)
}

func (m *Member) hasExpired(issued *ticket) bool {
	return issued.term != m.Term() || !issued.isProposed && m.environment.Now() >= issued.expiresAt
}

// answerExpiredTicket answers with success if call has taken effect, and with RETRY only if it certainly has not.
func (m *Member) answerExpiredTicket(call *peerpb.AdminCall, findResult func(*peerpb.AdminCall) *meridianv1.Response) {
	if call.Request.GetAttestDiskCurrent() != nil || call.Request.GetAttestStopped() != nil {
		m.answerExpiredAttestation(call)
		return
	}
	// After the read, no later leader knows the ticket, and every entry that an earlier
	// leader has proposed is applied or lost.
	m.ReadIndex(func(confirmed bool) {
		if !confirmed {
			return
		}
		response := m.findConsensusResult(call)
		if response == nil && findResult != nil {
			response = findResult(call)
		}
		if response == nil {
			response = &meridianv1.Response{Status: meridianv1.Status_STATUS_RETRY, Message: "the request had no effect, and its ticket has expired"}
		}
		m.ReplyToAdminCall(call, response)
	})
}

// MarkProposed follows the proposal of an admitted call. Further copies then wait for its answer.
func (m *Member) MarkProposed(call *peerpb.AdminCall) { m.tickets[call.Ticket].isProposed = true }

// ReplyToAdminCall invalidates the ticket of call, and sends response to the gateway of its latest copy.
func (m *Member) ReplyToAdminCall(call *peerpb.AdminCall, response *meridianv1.Response) {
	if issued := m.tickets[call.Ticket]; issued != nil && !protocol.IsAdminQuery(call.Request) {
		delete(m.tickets, call.Ticket)
		call = issued.call
	}
	if call.Gateway != "" {
		reply := &peerpb.AdminReply{Id: call.Id, Response: response}
		if m.options.EditAdminReply != nil {
			m.options.EditAdminReply(call, reply)
		}
		m.sendAdminReply(call.Gateway, reply)
	}
}
