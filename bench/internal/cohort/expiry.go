package cohort

import (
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
	// holderDeadline is zero if the grant was lost before its holder died.
	holderDeadline, regrantedAt time.Time
	regrantedToken              int64
	// overdueToken is the holder's token while the regrant was overdue, or 0.
	overdueToken int64
}

func (m *massExpiry) prepare(ctx context.Context, set *Set) (err error) {
	m.locks = NewLocks(m.newPathPrefix(), m.DyingLockCount, m.DyingSessionCount/sessionsPerElection+1)
	m.histories = make([]lockHistory, len(m.locks))
	// The shuffles make the times of death of a lock's holder and waiter independent.
	random := rand.New(rand.NewPCG(1, 1))
	shuffleLocks := func(locks []Lock) []Lock {
		random.Shuffle(len(locks), func(i, j int) { locks[i], locks[j] = locks[j], locks[i] })
		return locks
	}
	if m.dying, err = set.openPool(ctx, m.DyingSessionCount/sessionsPerConnection, m.DyingSessionCount); err != nil {
		return err
	}
	liveSessionCount := m.DyingLockCount / locksPerLiveSession
	if m.live, err = set.openPool(ctx, liveSessionCount/sessionsPerConnection, liveSessionCount); err != nil {
		return err
	}
	if m.grants, err = m.dying.AcquireLocks(ctx, shuffleLocks(m.locks)); err != nil {
		return err
	}
	deadWaiterCount := min(len(m.locks)/2, m.DyingSessionCount*locksPerLiveSession)
	if err := m.dying.QueueWaiters(ctx, shuffleLocks(slices.Clone(m.locks))[:deadWaiterCount], func(int, *client.Grant) {}); err != nil {
		return err
	}
	return m.live.QueueWaiters(ctx, m.locks, func(index int, grant *client.Grant) {
		now := time.Now()
		m.updateHistory(index, func(history *lockHistory) { history.regrantedAt, history.regrantedToken = now, grant.Token() })
	})
}

func (m *massExpiry) updateHistory(lockIndex int, update func(*lockHistory)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.histories[lockIndex])
}

func (m *massExpiry) run(ctx context.Context, end time.Time) {
	connectionCount := len(m.dying.Clients)
	lockIndexes := make([][]int, connectionCount)
	for index := range m.locks {
		connection := index % len(m.dying.Sessions) % connectionCount
		lockIndexes[connection] = append(lockIndexes[connection], index)
	}
	var tasks sync.WaitGroup
	for index := range connectionCount {
		load.SleepUntil(ctx, end.Add(-m.Duration/time.Duration(connectionCount)*time.Duration(connectionCount-index)))
		tasks.Go(func() {
			deadline := m.killClient(index, lockIndexes[index])
			if load.SleepUntil(ctx, m.getExpiryTime(deadline).Add(inspectionDelay)) {
				m.inspectOverdueLocks(ctx, lockIndexes[index])
			}
		})
	}
	tasks.Wait()
}

// killClient returns the latest deadline of the client's grants.
func (m *massExpiry) killClient(clientIndex int, lockIndexes []int) (latest time.Time) {
	sockets := &m.dying.sockets[clientIndex]
	sockets.fault.Store(&socketFault{isUnresponsive: true})
	for timeout := time.Now().Add(lastResponseTimeout); sockets.isAwaitingResponse() && time.Now().Before(timeout); {
		time.Sleep(faultPollInterval)
	}
	if !m.DiesSilently {
		sockets.closeAll()
	}
	time.Sleep(deadlineReadDelay)
	for _, index := range lockIndexes {
		if now, remaining := time.Now(), m.grants[index].Remaining(); remaining > 0 {
			deadline := now.Add(remaining)
			m.updateHistory(index, func(history *lockHistory) { history.holderDeadline = deadline })
			if deadline.After(latest) {
				latest = deadline
			}
		}
	}
	_ = m.dying.Clients[clientIndex].Close() // Ends the client's retries; nothing reaches the gateway.
	return latest
}

func (m *massExpiry) getExpiryTime(deadline time.Time) time.Time {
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
			outcome.Cohorts.RecordLatency(name, history.regrantedAt.Sub(m.getExpiryTime(history.holderDeadline)))
		}
	}
	outcome.Cohorts.AddCount(DeadWaiterGrants, deadWaiterGrantCount)
	outcome.Cohorts.AddCount(MissingRegrants, missingCount)
}
