package rpcadapter

import (
	"context"
	"sync"
	"sync/atomic"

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
	// changed holds an element after a grant, a probe or a Cancel.
	changed chan struct{}
	// rerouted holds an element after a change of owner or leader.
	rerouted chan struct{}
	// isQueued is set once the owner has answered the call with QUEUED.
	isQueued atomic.Bool
}

// acquisitionTable holds the acquisitions of one identity.
type acquisitionTable struct {
	mutex             sync.Mutex
	byKey             map[acquisitionKey]*acquisition
	countsByNamespace map[string]int
}

func newAcquisitionTable() *acquisitionTable {
	return &acquisitionTable{byKey: map[acquisitionKey]*acquisition{}, countsByNamespace: map[string]int{}}
}

// addAcquisition registers request until removeAcquisition. It interrupts an
// earlier call with the same key, so that one call receives the notifications.
func (t *acquisitionTable) addAcquisition(request *meridianv1.Request, interrupt context.CancelCauseFunc) (*acquisition, error) {
	added := &acquisition{
		key: acquisitionKey{request.SessionId, request.AcquireId}, namespace: request.Namespace, interrupt: interrupt,
		changed: make(chan struct{}, 1), rerouted: make(chan struct{}, 1),
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.countsByNamespace[added.namespace] >= maxAcquisitionsPerNamespace {
		return nil, newStatusError(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
			"the identity has reached this gateway's limit of %d unfinished acquisitions in namespace %q", maxAcquisitionsPerNamespace, added.namespace)
	}
	if earlier := t.byKey[added.key]; earlier != nil {
		earlier.interrupt(newStatusError(meridianv1.Status_STATUS_UNAVAILABLE,
			"a later call with acquire_id %d has replaced this call; the acquisition continues", request.AcquireId))
	}
	t.byKey[added.key] = added
	t.countsByNamespace[added.namespace]++
	return added, nil
}

func (t *acquisitionTable) removeAcquisition(removed *acquisition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byKey[removed.key] == removed {
		delete(t.byKey, removed.key)
	}
	if t.countsByNamespace[removed.namespace]--; t.countsByNamespace[removed.namespace] == 0 {
		delete(t.countsByNamespace, removed.namespace)
	}
}

func (t *acquisitionTable) findAcquisition(key acquisitionKey) *acquisition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byKey[key]
}

// notifyChange makes a waiting call ask the owner for its outcome. The zero key is that of
// the gateway's own EVENT_RESYNC, which makes every waiting call renew its session.
func (t *acquisitionTable) notifyChange(key acquisitionKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if key == (acquisitionKey{}) {
		for _, waiting := range t.byKey {
			sendSignal(waiting.rerouted)
		}
	} else if waiting := t.byKey[key]; waiting != nil {
		sendSignal(waiting.changed)
	}
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
