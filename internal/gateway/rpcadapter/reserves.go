package rpcadapter

import (
	"cmp"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
)

// reserveRetention is the least time for which a reserveTable keeps a session without requests.
const reserveRetention = protocol.MaxValidity

// reserveTable has the priority reserves of one network connection, which a proxy shares among many callers.
// Each live session has its own, and all ended sessions have one, so no session's requests displace those
// of a live one. The zero value is empty. It is safe for concurrent use.
type reserveTable struct {
	// unknownReserve is for the sessions for which the connection has had no response.
	unknownReserve, endedReserve access.PriorityReserve

	mutex sync.Mutex
	// current and previous are keyed by session ID. current becomes previous at rotatesAt.
	current, previous map[uint64]*access.PriorityReserve
	rotatesAt         time.Time
}

// getFirstSessionID returns the session whose reserve request uses.
func getFirstSessionID(request *meridianv1.Request) uint64 {
	if len(request.SessionIds) > 0 {
		return request.SessionIds[0]
	}
	return request.SessionId
}

func (t *reserveTable) selectReserve(request *meridianv1.Request, now time.Time) *access.PriorityReserve {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !now.Before(t.rotatesAt) {
		t.current, t.previous, t.rotatesAt = map[uint64]*access.PriorityReserve{}, t.current, now.Add(reserveRetention)
	}
	sessionID := getFirstSessionID(request)
	reserve := cmp.Or(t.current[sessionID], t.previous[sessionID])
	if reserve == nil {
		return &t.unknownReserve
	}
	t.current[sessionID] = reserve
	return reserve
}

// recordResponse must follow selectReserve for request.
func (t *reserveTable) recordResponse(request *meridianv1.Request, response *meridianv1.Response) {
	var hasEnded bool
	switch response.Status {
	case meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_QUEUED:
		hasEnded = request.Operation == meridianv1.Operation_OPERATION_CLOSE_SESSION || len(response.Renewals) > 0 && response.Renewals[0] == 0
	case meridianv1.Status_STATUS_SESSION_EXPIRED, meridianv1.Status_STATUS_NOT_FOUND, meridianv1.Status_STATUS_PERMISSION_DENIED:
		hasEnded = true
	default:
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch sessionID := getFirstSessionID(request); {
	case hasEnded:
		t.current[sessionID] = &t.endedReserve
	case t.current[sessionID] == nil || t.current[sessionID] == &t.endedReserve:
		t.current[sessionID] = &access.PriorityReserve{}
	}
}
