package access

import (
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxDeficit is the number of requests by which an identity may exceed its PriorityBudget.
	maxDeficit = 8192
	// Beyond that, each connection has reservePerSecond renewals, and as many other
	// requests, so that one faulty instance cannot end the sessions of its identity's others.
	reservePerSecond = 8
)

// Overdraft lets one connection of a rate-limited identity renew and release what it
// really holds. A gateway cannot tell in advance whether such a request is needed. So it
// admits the request beyond the PriorityBudget, and refunds it if the response shows
// that it was. Only the others remain charged. It is safe for concurrent use.
type Overdraft struct {
	// hasLoans spares a connection within its budget the mutex and the decoding of responses.
	hasLoans atomic.Bool

	mutex sync.Mutex
	// loans maps a request ID to the element of reserveCounts that it uses, or to nil.
	loans          map[uint64]*int
	reserveCounts  struct{ renewals, commands int }
	reserveResetAt time.Duration
}

// Admit charges a request with priority to quota, which is for the PriorityBudget, or returns an error.
func (o *Overdraft) Admit(quota *Quota, request *meridianv1.Request) error {
	if quota.consumeWithDeficit(0) {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var reserveCount *int
	if !quota.consumeWithDeficit(maxDeficit) {
		if reserveCount = o.getReserveCount(request.Operation, quota.now); *reserveCount >= reservePerSecond {
			return quota.describeLimit()
		}
		*reserveCount++
	}
	if request.Attach != nil {
		return nil // It could create the session that it then closes, without limit.
	}
	if o.loans == nil || len(o.loans) > 2*maxDeficit { // Only lost responses leave that many.
		o.loans = map[uint64]*int{}
	}
	o.loans[request.Id] = reserveCount
	o.hasLoans.Store(true)
	return nil
}

func (o *Overdraft) getReserveCount(operation meridianv1.Operation, now time.Duration) *int {
	if now >= o.reserveResetAt {
		o.reserveCounts.renewals, o.reserveCounts.commands, o.reserveResetAt = 0, 0, now+time.Second
	}
	if protocol.IsLogged(operation) {
		return &o.reserveCounts.commands
	}
	return &o.reserveCounts.renewals
}

// SettleResponses must be called with the response items that the connection is sent.
func (o *Overdraft) SettleResponses(identity *Identity, items []byte) {
	if o.hasLoans.Load() {
		o.settleResponses(identity.OpenQuota(PriorityBudget, time.Now()), items)
	}
}

func (o *Overdraft) settleResponses(quota Quota, items []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for message, rest, err := protocol.CutItem(items); err == nil; message, rest, err = protocol.CutItem(rest) {
		var response meridianv1.Response
		_ = response.UnmarshalVTUnsafe(message) // A node has encoded it.
		switch reserveCount, isLoan := o.loans[response.Id]; {
		case !isLoan || !mayHaveBeenNeeded(&response):
		case reserveCount != nil:
			*reserveCount--
		default:
			quota.usedCount--
		}
		delete(o.loans, response.Id)
	}
	o.hasLoans.Store(len(o.loans) > 0)
	quota.Close()
}

// mayHaveBeenNeeded is also true for a failure that is not the sender's fault.
func mayHaveBeenNeeded(response *meridianv1.Response) bool {
	switch response.Status {
	case meridianv1.Status_STATUS_OK:
		return !response.Redundant
	case meridianv1.Status_STATUS_RETRY:
		return response.LastRequestId == 0
	case meridianv1.Status_STATUS_UNAVAILABLE, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED:
		return true
	default:
		return false
	}
}
