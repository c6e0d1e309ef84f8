package lockstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	localHolderID  = 1
	remoteWaiterID = 2
)

// gapFixture has one remote session that waits for each lock of a local holder. It follows a client's rule for gaps.
type gapFixture struct {
	*copyFixture
	incarnation, notificationCount uint64
	gapCount                       int
	// eventsInTransit have not reached the client.
	eventsInTransit []*meridianv1.Response
}

func newGapFixture(t *testing.T, waiterCount int) *gapFixture {
	f := &gapFixture{copyFixture: newCopyFixture(t)}
	for index := range waiterCount {
		f.complete(fromLocal, buildAcquire(localHolderID, false, fmt.Sprint(index)))
		f.incarnation = f.complete(fromRemote, buildWaitingAcquire(index)).Incarnation
	}
	f.onResponse = func(response *meridianv1.Response) {
		if response.Event != meridianv1.Event_EVENT_UNSPECIFIED {
			f.eventsInTransit = append(f.eventsInTransit, response.CloneVT())
		}
	}
	return f
}

func buildWaitingAcquire(index int) *meridianv1.Request {
	request := buildAcquire(remoteWaiterID, true, fmt.Sprint(index))
	request.AcquireId = uint64(index + 1)
	return request
}

func (f *gapFixture) recordCount(count, deliveredCount uint64) {
	if count > f.notificationCount+deliveredCount {
		f.gapCount++
	}
	f.notificationCount = max(f.notificationCount, count)
}

func (f *gapFixture) deliverEvents() []*meridianv1.Response {
	events := takeAll(&f.eventsInTransit)
	for _, event := range events {
		f.recordCount(event.NotificationCount, 1)
	}
	return events
}

func (f *gapFixture) renewSessions() {
	holder := f.getTable().Sessions.Get(f.getTable().FindSession(localHolderID))
	f.send(fromLocal, buildRenewal(localHolderID, holder.Incarnation))
	f.recordCount(f.outputs[f.send(fromRemote, buildRenewal(remoteWaiterID, f.incarnation))].Renewals[0]-1, 0)
}

func (f *gapFixture) releaseLock(index int) {
	name := fmt.Sprint(index)
	f.send(fromLocal, buildRelease(localHolderID, int64(f.getTable().Locks.Get(f.getTable().FindLock(name)).Token), name))
}

// passTime renews both sessions every second, and applies all timeouts.
func (f *gapFixture) passTime(duration time.Duration) {
	for ; duration > 0; duration -= time.Second {
		f.apply(f.advanceClock(min(duration, time.Second))...)
		f.renewSessions()
	}
}

func TestGrantsThatAwaitTheSecondaryCauseNoGap(t *testing.T) {
	f := newGapFixture(t, 4)
	f.releaseLock(0)
	f.releaseLock(1)
	f.renewSessions()
	require.Empty(t, f.deliverEvents())
	require.Zero(t, f.gapCount, "after a renewal")

	f.advanceClock(2 * staleTimeout)
	f.releaseLock(2)
	require.Len(t, f.deliverEvents(), 1, "the offer does not wait")
	require.Zero(t, f.gapCount, "after an offer")

	f.synchronize()
	require.Len(t, f.deliverEvents(), 2)
	f.renewSessions()
	require.Zero(t, f.gapCount, "after the grants")
	require.EqualValues(t, 3, f.notificationCount)
	require.Empty(t, f.getTable().delayedNotificationCounts)
}

func TestDelayedGrantThatIsNeverSentCausesAGap(t *testing.T) {
	for name, dropGrant := range map[string]func(*gapFixture){
		"timeout":       func(f *gapFixture) { f.passTime(maxDelay + time.Second); f.advanceCopies() },
		"another term":  func(f *gapFixture) { f.replaceLeader(f.state) },
		"other replica": func(f *gapFixture) { f.replaceLeader(f.restoreSnapshot()) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newGapFixture(t, 2)
			f.releaseLock(0)
			dropGrant(f)
			f.deliverEvents()
			require.Zero(t, f.gapCount)
			f.renewSessions()
			require.Equal(t, 1, f.gapCount)
		})
	}
}

func TestRenewalThatOvertakesAnEventCausesNoGap(t *testing.T) {
	f := newGapFixture(t, 100)
	f.releaseLock(0)
	f.synchronize()
	f.passTime(2 * time.Second)
	require.Len(t, f.deliverEvents(), 1)
	require.Zero(t, f.gapCount)
}

func TestLostEventCausesAGap(t *testing.T) {
	for waiterCount, delay := range map[int]time.Duration{2: time.Millisecond, 100: 3 * time.Second} {
		f := newGapFixture(t, waiterCount)
		f.releaseLock(0)
		f.synchronize()
		require.Len(t, takeAll(&f.eventsInTransit), 1)
		f.passTime(delay)
		require.Equal(t, 1, f.gapCount, "waiterCount=%d", waiterCount)
	}
}

// suspendFirstWaiter lets the offer of the first lock time out.
func (f *gapFixture) suspendFirstWaiter() {
	f.advanceClock(2 * staleTimeout)
	f.releaseLock(0)
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
}

func TestSuspensionNamesItsAcquisitionAndCausesNoGap(t *testing.T) {
	f := newGapFixture(t, 2)
	f.suspendFirstWaiter()
	events := f.deliverEvents()
	require.Len(t, events, 2)
	require.EqualValues(t, 1, events[1].AcquireId)
	f.renewSessions()
	require.Zero(t, f.gapCount)
}

func TestAnswerToASuspensionIsNoRoundTrip(t *testing.T) {
	const roundTrip = time.Second
	f := newGapFixture(t, 1)
	f.suspendFirstWaiter()
	f.complete(fromLocal, buildAcquire(localHolderID, false, "0"))
	// The answers are to the offer, to the suspension, and to the probe that follows the first one.
	for _, delay := range []time.Duration{roundTrip - protocol.ProbeTimeout, protocol.ProbeTimeout, roundTrip - protocol.ProbeTimeout} {
		f.advanceClock(delay)
		f.send(fromRemote, buildWaitingAcquire(0))
	}
	f.suspendFirstWaiter()
	require.Empty(t, f.advanceClock(roundTrip-time.Millisecond), "the timeout has grown by the round trip")
	require.NotEmpty(t, f.advanceClock(time.Millisecond))
}
