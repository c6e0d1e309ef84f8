package clientcore

import (
	"errors"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Query is a request that needs no session and has one response: GET,
// VALIDATE_TOKEN, LIST, FORCE_RELEASE, GET_ELECTION_SET, MOVE_ELECTION, PING or ADMIN.
type Query struct {
	// Request belongs to the core until the query completes.
	Request *meridianv1.Request
	// WaitForAvailability retries instead of reporting ErrUnavailable or
	// ErrResourceExhausted.
	WaitForAvailability bool

	// The results, set on success.
	State        *meridianv1.LockState
	Page         *meridianv1.ListPage
	Admin        *meridianv1.AdminResponse
	Capabilities []string
	ElectionSet  *meridianv1.ElectionSetStatus
	// ValidUntil is the instant before which a validated token cannot expire.
	ValidUntil clock.Instant
	// Slot is that of a validated permit.
	Slot int

	call
}

// StartQuery sends query.Request. done receives nil if the status is OK.
func (c *Core) StartQuery(query *Query, done Handler) {
	query.call = call{core: c, operation: query, done: done}
	if admin := query.Request.Admin; admin != nil && !protocol.IsAdminQuery(admin) {
		query.operation = newAdminAction(query)
	}
	if c.admitCall(&query.call) {
		c.transmit(&query.call)
	}
}

// Cancel fails the query with cause, unless it has a result.
func (q *Query) Cancel(cause error) { q.completeCall(cause) }

func (q *Query) buildRequest() *meridianv1.Request { return q.Request }

func (q *Query) handleResponse(response *meridianv1.Response) {
	if response.Status == meridianv1.Status_STATUS_OK {
		q.State, q.Page, q.Admin, q.Capabilities = response.State, response.Page, response.Admin, response.Capabilities
		q.ElectionSet, q.Slot = response.ElectionSetStatus, int(response.Slot)
		q.ValidUntil = q.sentAt.Add(clock.FromMilliseconds(response.ValidityMs))
	}
	err := GetResponseError(response)
	// STATUS_RETRY can replace the response to an applied move, so any earlier transmission counts. Guard MOVE_UNKNOWN_OUTCOME.
	if q.Request.ElectionMove != nil && response.Status == meridianv1.Status_STATUS_FAILED_PRECONDITION && q.sendCount > 1 {
		err = newUnknownOutcomeError(err)
	}
	q.completeCall(q.qualifyRejection(err))
}

// qualifyRejection accounts for an earlier transmission of a FORCE_RELEASE. Only the table's NOT_HELD covers that too.
func (q *Query) qualifyRejection(err error) error {
	if err == nil || q.Request.Operation != meridianv1.Operation_OPERATION_FORCE_RELEASE || q.sendCount <= 1 ||
		errors.Is(err, ErrNotHeld) || errors.Is(err, ErrUnavailable) {
		return err
	}
	return newUnknownOutcomeError(err)
}

func (q *Query) handleUnavailable(err error) bool {
	if !q.WaitForAvailability {
		q.completeCall(q.qualifyRejection(err))
	}
	return q.WaitForAvailability
}

func (q *Query) waitsForAvailability() bool { return q.WaitForAvailability }
