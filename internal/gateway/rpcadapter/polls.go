package rpcadapter

import (
	"context"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// pollInterval is how often a waiting call polls its session. It bounds the delay of an
// offer whose event was lost.
const pollInterval = protocol.MinSessionTTL / protocol.RenewalsPerTTL

// urgentPollDelay lets the calls that one EVENT_RESYNC wakes share a poll.
const urgentPollDelay = 2 * time.Millisecond

type pollKey struct {
	namespace string
	isUrgent  bool
}

func (k pollKey) getDelay() time.Duration {
	if k.isUrgent {
		return urgentPollDelay
	}
	return pollInterval
}

// poller reads the notification counts of one identity's waiting calls, with one RENEW per
// namespace and pollInterval, however many calls and sessions wait. It renews only the sessions
// that hold no lock: an open call is no proof that its caller still runs.
type poller struct {
	connection   *connection
	acquisitions *acquisitionTable

	mutex sync.Mutex
	// openPolls has the polls that further calls can join.
	openPolls map[pollKey]*poll
}

type sessionKey struct{ id, incarnation uint64 }

// poll is one RENEW request.
type poll struct {
	// callCounts has the calls that wait for the result. poller.mutex guards it.
	callCounts map[sessionKey]int
	// done is closed once endedSessions or err is set.
	done          chan struct{}
	endedSessions map[sessionKey]bool
	err           error
}

func newPoller(sessions *connection, acquisitions *acquisitionTable) *poller {
	return &poller{connection: sessions, acquisitions: acquisitions, openPolls: map[pollKey]*poll{}}
}

// joinPoll returns a poll that is sent within pollInterval. The caller must call leavePoll.
func (p *poller) joinPoll(key pollKey, session sessionKey) *poll {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	joined := p.openPolls[key]
	if joined == nil || len(joined.callCounts) >= protocol.MaxSessionsPerRenewal {
		joined = &poll{callCounts: map[sessionKey]int{}, done: make(chan struct{})}
		p.openPolls[key] = joined
		time.AfterFunc(key.getDelay(), func() { p.sendPoll(key, joined) })
	}
	joined.callCounts[session]++
	return joined
}

// leavePoll keeps a session from being renewed after its last call has ended.
func (p *poller) leavePoll(joined *poll, session sessionKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if joined.callCounts[session]--; joined.callCounts[session] == 0 {
		delete(joined.callCounts, session)
	}
}

func (p *poller) sendPoll(key pollKey, due *poll) {
	defer close(due.done)
	request := p.sealPoll(key, due)
	if len(request.SessionIds) == 0 {
		return
	}
	// The call ends by its own timeouts, or when the connection closes.
	response, err := p.connection.execute(context.Background(), request)
	due.endedSessions, due.err = map[sessionKey]bool{}, err
	for index, renewal := range response.GetRenewals() {
		if renewal == 0 {
			due.endedSessions[sessionKey{request.SessionIds[index], request.Incarnations[index]}] = true
		} else {
			p.acquisitions.recordPoll(request.SessionIds[index], renewal-1)
		}
	}
}

// sealPoll lets no further call join due, and returns its request.
func (p *poller) sealPoll(key pollKey, due *poll) *meridianv1.Request {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.openPolls[key] == due {
		delete(p.openPolls, key)
	}
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: key.namespace, UnlessHolding: true}
	for session := range due.callCounts {
		request.SessionIds, request.Incarnations = append(request.SessionIds, session.id), append(request.Incarnations, session.incarnation)
	}
	return request
}
