package rpcadapter

import (
	"context"
	"sync"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// maxAcquisitionsPerNamespace bounds an identity's Acquire calls.
// An unreachable namespace cannot use the share of another.
const maxAcquisitionsPerNamespace = 32768

type acquisitionKey struct{ sessionID, acquireID uint64 }

// acquisition is an Acquire call in progress.
type acquisition struct {
	key       acquisitionKey
	namespace string
	interrupt context.CancelCauseFunc
	// changed holds an element after an offer, a probe, a Cancel or a notification that did not arrive.
	changed chan struct{}
	// needsPoll holds an element after a suspension, or a change of owner or leader.
	needsPoll chan struct{}
}

// waitingSession has the calls of one session at this gateway.
type waitingSession struct {
	callsByAcquireID map[uint64]*acquisition
	// Invariant: each notification up to notificationCount has been signaled to its call, or to all calls.
	notificationCount uint64
}

// recordNotifications takes the owner's notificationCount, from a message that itself delivers deliveredCount
// notifications. Any other was lost, or went to another gateway, so it may concern any of the calls.
func (s *waitingSession) recordNotifications(notificationCount, deliveredCount uint64) {
	if notificationCount > s.notificationCount+deliveredCount {
		for _, call := range s.callsByAcquireID {
			sendSignal(call.changed)
		}
	}
	s.notificationCount = max(s.notificationCount, notificationCount)
}

// acquisitionTable holds the acquisitions of one identity.
type acquisitionTable struct {
	mutex             sync.Mutex
	sessionsByID      map[uint64]*waitingSession
	countsByNamespace map[string]int
}

func newAcquisitionTable() *acquisitionTable {
	return &acquisitionTable{sessionsByID: map[uint64]*waitingSession{}, countsByNamespace: map[string]int{}}
}

// addAcquisition registers request until removeAcquisition. It interrupts an
// earlier call with the same key, so that one call receives the notifications.
func (t *acquisitionTable) addAcquisition(request *meridianv1.Request, interrupt context.CancelCauseFunc) (*acquisition, error) {
	added := &acquisition{
		key: acquisitionKey{request.SessionId, request.AcquireId}, namespace: request.Namespace, interrupt: interrupt,
		changed: make(chan struct{}, 1), needsPoll: make(chan struct{}, 1),
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.countsByNamespace[added.namespace] >= maxAcquisitionsPerNamespace {
		return nil, newStatusError(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
			"the identity has reached this gateway's limit of %d unfinished acquisitions in namespace %q", maxAcquisitionsPerNamespace, added.namespace)
	}
	session := t.sessionsByID[request.SessionId]
	if session == nil {
		session = &waitingSession{callsByAcquireID: map[uint64]*acquisition{}}
		t.sessionsByID[request.SessionId] = session
	}
	if earlier := session.callsByAcquireID[request.AcquireId]; earlier != nil {
		earlier.interrupt(newStatusError(meridianv1.Status_STATUS_UNAVAILABLE,
			"a later call with acquire_id %d has replaced this call; the acquisition continues", request.AcquireId))
	}
	session.callsByAcquireID[request.AcquireId] = added
	t.countsByNamespace[added.namespace]++
	return added, nil
}

func (t *acquisitionTable) removeAcquisition(removed *acquisition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if session := t.sessionsByID[removed.key.sessionID]; session != nil && session.callsByAcquireID[removed.key.acquireID] == removed {
		if delete(session.callsByAcquireID, removed.key.acquireID); len(session.callsByAcquireID) == 0 {
			delete(t.sessionsByID, removed.key.sessionID)
		}
	}
	if t.countsByNamespace[removed.namespace]--; t.countsByNamespace[removed.namespace] == 0 {
		delete(t.countsByNamespace, removed.namespace)
	}
}

// notifyChange makes the call for key, if one is open, send its ACQUIRE again. An acquisition without
// an open call stays silent, so the owner suspends it at its turn. notificationCount is that of the
// event, or 0 if the change is no notification.
func (t *acquisitionTable) notifyChange(key acquisitionKey, notificationCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if session := t.sessionsByID[key.sessionID]; session != nil {
		if call := session.callsByAcquireID[key.acquireID]; call != nil {
			sendSignal(call.changed)
		}
		session.recordNotifications(notificationCount, 1)
	}
}

// recordPoll takes a session's notification count from a RENEW.
func (t *acquisitionTable) recordPoll(sessionID, notificationCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if session := t.sessionsByID[sessionID]; session != nil {
		session.recordNotifications(notificationCount, 0)
	}
}

// requestPoll makes the waiting calls of a session poll at once, after a suspension. For
// sessionID 0 it makes all of them poll, because a change of leader may have lost events.
func (t *acquisitionTable) requestPoll(sessionID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if session := t.sessionsByID[sessionID]; session != nil {
		session.requestPoll()
	} else if sessionID == 0 {
		for _, session := range t.sessionsByID {
			session.requestPoll()
		}
	}
}

func (s *waitingSession) requestPoll() {
	for _, call := range s.callsByAcquireID {
		sendSignal(call.needsPoll)
	}
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
