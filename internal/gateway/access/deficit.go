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

// PriorityDeficit lets one connection of a rate-limited identity renew and release what it
// really holds. A gateway cannot tell in advance whether such a request is needed. So it
// admits the request beyond the PriorityBudget, and refunds it if the response shows
// that it was. Only the others remain charged. It is safe for concurrent use.
type PriorityDeficit struct {
	// hasPendingRefunds spares a connection within its budget the mutex and the decoding of responses.
	hasPendingRefunds atomic.Bool

	mutex sync.Mutex
	// pendingRefunds maps a request ID to the counter of a PriorityReserve that it uses, or to nil.
	pendingRefunds map[uint64]*int
	ownReserve     PriorityReserve
}

// PriorityReserve counts the requests of one network connection, or of one of its sessions, beyond maxDeficit.
// It must be used with only one PriorityDeficit, whose mutex guards it.
type PriorityReserve struct {
	renewalCount, commandCount int
	resetAt                    time.Duration
}

// Admit charges a request with priority to quota, which is for the PriorityBudget, or returns an error.
func (d *PriorityDeficit) Admit(quota *Quota, request *meridianv1.Request) error {
	return d.AdmitWithReserve(quota, request, &d.ownReserve)
}

// AdmitWithReserve is Admit for a connection that carries the requests of several network connections.
func (d *PriorityDeficit) AdmitWithReserve(quota *Quota, request *meridianv1.Request, reserve *PriorityReserve) error {
	if quota.consumeWithDeficit(0) {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var reserveCount *int
	if !quota.consumeWithDeficit(maxDeficit) {
		if reserveCount = reserve.getReserveCount(request.Operation, quota.now); *reserveCount >= reservePerSecond {
			return quota.describeLimit()
		}
		*reserveCount++
	}
	if request.Attach != nil {
		return nil // It could create the session that it then closes, without limit.
	}
	if d.pendingRefunds == nil || len(d.pendingRefunds) > 2*maxDeficit { // Only lost responses leave that many.
		d.pendingRefunds = map[uint64]*int{}
	}
	d.pendingRefunds[request.Id] = reserveCount
	d.hasPendingRefunds.Store(true)
	return nil
}

func (r *PriorityReserve) getReserveCount(operation meridianv1.Operation, now time.Duration) *int {
	if now >= r.resetAt {
		*r = PriorityReserve{resetAt: now + time.Second}
	}
	if protocol.IsLogged(operation) {
		return &r.commandCount
	}
	return &r.renewalCount
}

// ApplyRefunds must be called with the response items that the connection is sent.
func (d *PriorityDeficit) ApplyRefunds(identity *Identity, items []byte) {
	if d.hasPendingRefunds.Load() {
		d.applyRefunds(identity.OpenQuota(PriorityBudget, time.Now()), items)
	}
}

func (d *PriorityDeficit) applyRefunds(quota Quota, items []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for message, rest, err := protocol.CutItem(items); err == nil; message, rest, err = protocol.CutItem(rest) {
		var response meridianv1.Response
		_ = response.UnmarshalVTUnsafe(message) // A node has encoded it.
		switch reserveCount, isPending := d.pendingRefunds[response.Id]; {
		case !isPending || !MayHaveBeenNeeded(&response):
		case reserveCount != nil:
			*reserveCount--
		default:
			quota.usedCount--
		}
		delete(d.pendingRefunds, response.Id)
	}
	d.hasPendingRefunds.Store(len(d.pendingRefunds) > 0)
	quota.Close()
}

// MayHaveBeenNeeded is also true for a failure that is not the sender's fault.
func MayHaveBeenNeeded(response *meridianv1.Response) bool {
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
