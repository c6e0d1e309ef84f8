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

// maxUnneededCommands is the number of consecutive unneeded commands after which a session's commands share a reserve.
// It is above what the retries of a correct caller cause.
const maxUnneededCommands = 8

// sessionReserve is the reserve of one or more sessions.
type sessionReserve struct {
	access.PriorityReserve
	// unneededCount is the number of commands since the latest needed one.
	unneededCount int
}

// reserveTable has the priority reserves of one network connection, which a proxy shares among many callers.
// Each live session has its own, and all ended sessions have one, so no session's requests displace those
// of a live one. The zero value is empty. It is safe for concurrent use.
type reserveTable struct {
	// unknownReserve is for the sessions for which the connection has had no response.
	unknownReserve access.PriorityReserve
	endedReserve   sessionReserve
	// unneededReserve is for the commands of sessions that have reached maxUnneededCommands, so that their
	// total is bounded. Such a session keeps its own reserve for its renewals and its close.
	unneededReserve access.PriorityReserve

	mutex sync.Mutex
	// current and previous are keyed by session ID. current becomes previous at rotatesAt.
	current, previous map[uint64]*sessionReserve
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
		t.current, t.previous, t.rotatesAt = map[uint64]*sessionReserve{}, t.current, now.Add(reserveRetention)
	}
	sessionID := getFirstSessionID(request)
	reserve := cmp.Or(t.current[sessionID], t.previous[sessionID])
	if reserve == nil {
		return &t.unknownReserve
	}
	t.current[sessionID] = reserve
	if reserve.unneededCount >= maxUnneededCommands && isRepeatableCommand(request) {
		return &t.unneededReserve
	}
	return &reserve.PriorityReserve
}

// isRepeatableCommand is false for a close, after which the session uses endedReserve.
func isRepeatableCommand(request *meridianv1.Request) bool {
	return protocol.IsLogged(request.Operation) && request.Operation != meridianv1.Operation_OPERATION_CLOSE_SESSION
}

// recordResponse must follow selectReserve for request.
func (t *reserveTable) recordResponse(request *meridianv1.Request, response *meridianv1.Response) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.countCommand(request, response)
	var hasEnded bool
	switch response.Status {
	case meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_QUEUED:
		hasEnded = request.Operation == meridianv1.Operation_OPERATION_CLOSE_SESSION || len(response.Renewals) > 0 && response.Renewals[0] == 0
	case meridianv1.Status_STATUS_SESSION_EXPIRED, meridianv1.Status_STATUS_NOT_FOUND, meridianv1.Status_STATUS_PERMISSION_DENIED:
		hasEnded = true
	default:
		return
	}
	switch sessionID := getFirstSessionID(request); {
	case hasEnded:
		t.current[sessionID] = &t.endedReserve
	case t.current[sessionID] == nil || t.current[sessionID] == &t.endedReserve:
		t.current[sessionID] = &sessionReserve{}
	}
}

// countCommand needs the mutex. A response that is not the sender's fault leaves the count unchanged.
func (t *reserveTable) countCommand(request *meridianv1.Request, response *meridianv1.Response) {
	switch reserve := t.current[getFirstSessionID(request)]; {
	case reserve == nil || reserve == &t.endedReserve || !isRepeatableCommand(request):
	case response.Status == meridianv1.Status_STATUS_QUEUED, response.Status == meridianv1.Status_STATUS_OK && !response.Redundant:
		reserve.unneededCount = 0
	case protocol.HasPriority(request.Operation) && !access.MayHaveBeenNeeded(response):
		reserve.unneededCount++
	}
}
