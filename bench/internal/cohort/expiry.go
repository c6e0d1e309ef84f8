package cohort

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/test/exclusion"
)

// The measurements of dying sessions. A delay counts from TTL plus drift after the
// holder's last renewal until the live waiter has its grant.
const (
	LockRegrantDelay     = "lock_regrant_delay"
	ElectionRegrantDelay = "election_regrant_delay"
	DeadWaiterGrants     = "dead_waiter_grants"
	MissingRegrants      = "missing_regrants"
)

const (
	sessionsPerConnection = 5
	locksPerLiveSession   = 200
	// One in sessionsPerElection dying sessions leads an election.
	sessionsPerElection = 10
	// lastResponseTimeout bounds a dying client's wait for the answer to a renewal
	// in flight, without which the time of its last renewal would be unknown.
	lastResponseTimeout = time.Second
	// deadlineReadDelay lets a dead client process that answer.
	deadlineReadDelay = 250 * time.Millisecond
	// inspectionDelay is how overdue a regrant is when its lock's holder is read.
	inspectionDelay = 250 * time.Millisecond
	// A waiter that was heard within maxSilenceBeforeGrant of its holder's expiry is alive for the owner, and may get the lock.
	maxSilenceBeforeGrant = 750 * time.Millisecond
)

// massExpiry is a cohort of sessions that die. Each of their locks has a live
// waiter, and half of the locks have another dying session ahead of that waiter.
type massExpiry struct {
	Options
	dying, live *Pool
	locks       []Lock
	grants      []*client.Grant

	mutex     sync.Mutex
	histories []lockHistory
}

// lockHistory is what the clients saw of one lock.
type lockHistory struct {
	// holderDeadline and expiryTime are zero if the grant was lost before its holder died.
	holderDeadline, expiryTime, regrantedAt time.Time
	regrantedToken                          int64
	// overdueToken is the holder's token while the regrant was overdue, or 0.
	overdueToken int64
}

func (m *massExpiry) prepare(ctx context.Context, set *Set) (err error) {
	m.locks = NewLocks(m.newPathPrefix(), m.DyingLockCount, m.DyingSessionCount/sessionsPerElection+1)
	m.histories = make([]lockHistory, len(m.locks))
	random := rand.New(rand.NewPCG(1, 1))
	random.Shuffle(len(m.locks), func(i, j int) { m.locks[i], m.locks[j] = m.locks[j], m.locks[i] })
	if m.dying, err = set.openPool(ctx, m.DyingSessionCount/sessionsPerConnection, m.DyingSessionCount); err != nil {
		return err
	}
	liveSessionCount := m.DyingLockCount / locksPerLiveSession
	if m.live, err = set.openPool(ctx, liveSessionCount/sessionsPerConnection, liveSessionCount); err != nil {
		return err
	}
	if m.grants, err = m.dying.AcquireLocks(ctx, m.locks); err != nil {
		return err
	}
	deadWaiterCount := min(len(m.locks)/2, m.DyingSessionCount*locksPerLiveSession)
	if err := m.dying.QueueWaiters(ctx, m.selectWaitedLocks(deadWaiterCount, random), func(int, *client.Grant) {}); err != nil {
		return err
	}
	return m.live.QueueWaiters(ctx, m.locks, func(index int, grant *client.Grant) {
		now := time.Now()
		m.updateHistory(index, func(history *lockHistory) { history.regrantedAt, history.regrantedToken = now, grant.Token() })
	})
}

// listIndexesByConnection groups the indexes below count as the dying pool does. Its connections die in this order.
func (m *massExpiry) listIndexesByConnection(count int) [][]int {
	indexes := make([][]int, len(m.dying.Clients))
	for index := range count {
		connection := index % len(m.dying.Sessions) % len(indexes)
		indexes[connection] = append(indexes[connection], index)
	}
	return indexes
}

// selectWaitedLocks returns a different lock for each dying waiter. It is a random one of those
// whose holders expire at least maxSilenceBeforeGrant after that waiter has died.
func (m *massExpiry) selectWaitedLocks(waiterCount int, random *rand.Rand) []Lock {
	holders, waiters := m.listIndexesByConnection(len(m.locks)), m.listIndexesByConnection(waiterCount)
	maxLag := GetLeastExpiryDelay(m.SessionTTL, m.getExpiryTTL(), clock.Drift(m.MaxClockDrift)) - maxSilenceBeforeGrant
	deathInterval := m.Duration / time.Duration(len(holders))
	selected, holder := make([]Lock, waiterCount), len(holders)-1
	var candidates []int
	for waiter, waiterIndexes := range slices.Backward(waiters) {
		for ; holder >= 0 && (time.Duration(waiter-holder)*deathInterval <= maxLag || len(candidates) < len(waiterIndexes)); holder-- {
			candidates = append(candidates, holders[holder]...)
		}
		for _, index := range waiterIndexes {
			drawn, last := random.IntN(len(candidates)), len(candidates)-1
			selected[index] = m.locks[candidates[drawn]]
			candidates[drawn], candidates = candidates[last], candidates[:last]
		}
	}
	return selected
}

// GetLeastExpiryDelay returns the shortest time from the death of a session to its expiry, which follows its last renewal by expiryTTL plus drift.
func GetLeastExpiryDelay(ttl, expiryTTL time.Duration, drift clock.Drift) time.Duration {
	return drift.AddMargin(expiryTTL) - min(ttl/5, expiryTTL/3)
}

func (m *massExpiry) getExpiryTTL() time.Duration {
	return min(m.SessionTTL, cmp.Or(m.FastLease, m.SessionTTL))
}

func (m *massExpiry) updateHistory(lockIndex int, update func(*lockHistory)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.histories[lockIndex])
}

func (m *massExpiry) run(ctx context.Context, end time.Time) {
	connectionCount, lockIndexes := len(m.dying.Clients), m.listIndexesByConnection(len(m.locks))
	var tasks sync.WaitGroup
	for index := range connectionCount {
		load.SleepUntil(ctx, end.Add(-m.Duration/time.Duration(connectionCount)*time.Duration(connectionCount-index)))
		tasks.Go(func() {
			expiryTime := m.killClient(index, lockIndexes[index])
			if load.SleepUntil(ctx, expiryTime.Add(inspectionDelay)) {
				m.inspectOverdueLocks(ctx, lockIndexes[index])
			}
		})
	}
	tasks.Wait()
}

// killClient returns the latest expiry time of the client's sessions.
func (m *massExpiry) killClient(clientIndex int, lockIndexes []int) (latest time.Time) {
	sockets := &m.dying.sockets[clientIndex]
	sockets.fault.Store(&socketFault{isUnresponsive: true})
	for timeout, isAnswered := time.Now().Add(lastResponseTimeout), false; !isAnswered && time.Now().Before(timeout); {
		time.Sleep(faultPollInterval) // A write may have passed its check for a fault just now.
		isAnswered = !sockets.isAwaitingResponse() && m.hasCurrentDeadlines(sockets, lockIndexes)
	}
	lastRequestAt := sockets.getLastRequestTime()
	if !m.DiesSilently {
		sockets.closeAll()
	}
	time.Sleep(deadlineReadDelay)
	for _, index := range lockIndexes {
		if now, remaining := time.Now(), m.grants[index].Remaining(); remaining > 0 {
			deadline := now.Add(remaining)
			expiryTime := m.getExpiryTime(deadline, lastRequestAt)
			m.updateHistory(index, func(history *lockHistory) { history.holderDeadline, history.expiryTime = deadline, expiryTime })
			if expiryTime.After(latest) {
				latest = expiryTime
			}
		}
	}
	_ = m.dying.Clients[clientIndex].Close() // Ends the client's retries; nothing reaches the gateway.
	return latest
}

// hasCurrentDeadlines reports whether the grants' deadlines follow the last request. A socket may have read the answer
// to a PING while a renewal is unanswered. Closing it then would put the expected expiry one renewal interval too early.
func (m *massExpiry) hasCurrentDeadlines(sockets *Sockets, lockIndexes []int) bool {
	leastRemaining := m.SessionTTL - time.Since(sockets.getLastRequestTime()) - m.SessionTTL/10
	return m.getExpiryTTL() < m.SessionTTL || !slices.ContainsFunc(lockIndexes[:min(len(lockIndexes), sessionsPerConnection)], func(index int) bool {
		return m.grants[index].Remaining() < leastRemaining
	})
}

// getExpiryTime cannot use a deadline in a fast namespace, because that follows the owner's lease and not the last renewal.
func (m *massExpiry) getExpiryTime(deadline, lastRequestAt time.Time) time.Time {
	if m.getExpiryTTL() < m.SessionTTL {
		return lastRequestAt.Add(clock.Drift(m.MaxClockDrift).AddMargin(m.getExpiryTTL()))
	}
	return deadline.Add(clock.Drift(m.MaxClockDrift).AddMargin(m.SessionTTL) - m.SessionTTL)
}

func (m *massExpiry) inspectOverdueLocks(ctx context.Context, lockIndexes []int) {
	for _, index := range lockIndexes {
		var isOverdue bool
		m.updateHistory(index, func(history *lockHistory) { isOverdue = history.regrantedToken == 0 })
		if !isOverdue {
			continue
		}
		if state, err := m.live.Clients[index%len(m.live.Clients)].Get(ctx, m.locks[index].Path, client.WithWaitForAvailability()); err == nil && state.Held {
			m.updateHistory(index, func(history *lockHistory) { history.overdueToken = state.Token })
		}
	}
}

func (m *massExpiry) addMeasurements(outcome *result.Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var deadWaiterGrantCount, missingCount int64
	for index, history := range m.histories {
		lock, token := m.locks[index], m.grants[index].Token()
		if history.overdueToken > token && history.overdueToken != history.regrantedToken {
			deadWaiterGrantCount++
		}
		switch {
		case history.holderDeadline.IsZero():
			recordLostGrant(outcome)
		case history.regrantedToken == 0:
			missingCount++
		default:
			var intervals exclusion.Lock
			regranted := history.regrantedAt.Sub(outcome.StartTime)
			if err := errors.Join(
				intervals.CheckInterval(exclusion.Interval{Token: token, End: history.holderDeadline.Sub(outcome.StartTime)}),
				intervals.CheckInterval(exclusion.Interval{Token: history.regrantedToken, Start: regranted, End: regranted}),
			); err != nil {
				outcome.Violations.Add(lock.Path, err)
			}
			name := LockRegrantDelay
			if lock.Value != nil {
				name = ElectionRegrantDelay
			}
			outcome.Cohorts.RecordLatency(name, history.regrantedAt.Sub(history.expiryTime))
		}
	}
	outcome.Cohorts.AddCount(DeadWaiterGrants, deadWaiterGrantCount)
	outcome.Cohorts.AddCount(MissingRegrants, missingCount)
}
