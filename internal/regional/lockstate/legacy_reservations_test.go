package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
)

func TestUnresponsiveMultiLockWaiterBlocksAFreeLockForOneProbe(t *testing.T) {
	for _, isResponsive := range []bool{false, true} {
		f := newLegacyFixture(t)
		f.acquire(1, "a")
		f.acquire(1, "b")
		f.acquire(2, "a", "b")
		f.advanceClock(staleTimeout + scanInterval)
		f.acquire(3, "a")
		f.releaseHolder("a")
		require.Equal(t, 1, f.resyncCount)
		require.Empty(t, f.advanceClock(protocol.ProbeTimeout-1))
		if f.answerProbe(3); isResponsive {
			f.answerProbe(2)
		}
		f.apply(f.advanceClock(1)...)
		require.Equal(t, !isResponsive, f.getLock("a").SessionId == 3)
	}
}

func TestIneligibleWaiterKeepsOnlyAReservationThatBlocksNobody(t *testing.T) {
	for _, operation := range []meridianv1.Operation{meridianv1.Operation_OPERATION_DISCONNECT, meridianv1.Operation_OPERATION_FORCE_RELEASE} {
		for _, version := range []uint32{legacytable.ReservationCheckVersion - 1, legacytable.ReservationCheckVersion} {
			f := newLegacyFixture(t)
			f.setVersion(version)
			f.acquire(2, "held")
			f.acquire(2, "awaited", "held")
			f.acquire(2, "unused", "held")
			f.acquire(3, "awaited")
			f.write(&meridianv1.Request{Operation: operation, SessionId: 2, Name: "held"})
			if operation == meridianv1.Operation_OPERATION_DISCONNECT { // A revoked session gets no time to reconnect.
				f.apply(f.advanceClock(0)...)
				f.apply(f.advanceClock(protocol.ProbeTimeout)...)
				f.answerProbe(3)
			}
			require.Equal(t, version == legacytable.ReservationCheckVersion, f.getLock("awaited").Held)
			require.EqualValues(t, 1, f.getLock("unused").WaiterCount)
			require.Equal(t, version == legacytable.ReservationCheckVersion, f.write(buildAcquire(3, false, "unused")).Status == statusOK)
		}
	}
}

func TestReservationOutlastsAClosedConnectionForOneProbeTimeout(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		f := newLegacyFixture(t)
		f.acquire(1, "b")
		f.acquire(2, "a", "b")
		f.acquire(3, "a")
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 2})
		f.apply(f.advanceClock(0)...)
		f.apply(f.advanceClock(protocol.ProbeTimeout - 1)...)
		require.Equal(t, meridianv1.Status_STATUS_QUEUED, f.acquire(4, "a").Status)
		require.EqualValues(t, 3, f.getLock("a").WaiterCount)
		if f.acquire(3, "c"); reconnects {
			f.acquire(2, "d")
		}
		f.apply(f.advanceClock(1)...)
		require.Equal(t, !reconnects, f.getLock("a").SessionId == 3)
	}
}

func TestEachContenderProbesAStaleReservation(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "b")
	f.acquire(2, "a", "b")
	f.apply(f.advanceClock(staleTimeout + scanInterval)...)
	f.acquire(3, "a")
	f.acquire(4, "a")
	require.Equal(t, 1, f.resyncCount)
	f.answerProbe(2)
	f.apply(f.advanceClock(staleTimeout + scanInterval)...)
	f.acquire(5, "a")
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
	f.answerProbe(3)
	require.EqualValues(t, 3, f.getLock("a").SessionId)
}

func TestTryProbesAStaleReservation(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "b")
	f.acquire(2, "a", "b")
	f.advanceClock(staleTimeout + scanInterval)
	require.Equal(t, statusLocked, f.write(buildAcquire(3, false, "free", "a")).Status)
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
	require.Equal(t, statusOK, f.write(buildAcquire(3, false, "free", "a")).Status)
}

func TestSlowMultiLockWaiterLosesItsPositionOnlyOnce(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "b")
	for _, expectedStatus := range []meridianv1.Status{statusOK, statusLocked} {
		for range 2 { // The second transmission answers the probe of a returning client.
			request := buildAcquire(2, true, "a", "b")
			request.AcquireId = 1
			f.write(request)
		}
		f.advanceClock(staleTimeout + scanInterval)
		f.write(buildAcquire(3, false, "a"))
		f.apply(f.advanceClock(2 * protocol.ProbeTimeout)...)
		response := f.write(buildAcquire(3, false, "a"))
		require.Equal(t, expectedStatus, response.Status)
		f.write(buildRelease(3, response.Token, "a"))
	}
	f.apply(f.advanceClock(testTTL / 2)...)
	require.Equal(t, statusOK, f.write(buildAcquire(3, false, "a")).Status)
}

func TestMissedProbeExemptsEveryReservationUntilTheSessionHasNoWaiter(t *testing.T) {
	f, freeNames := newLegacyFixture(t), []string{"a", "b"}
	f.acquire(1, "held")
	sendAcquisitions := func(operation meridianv1.Operation) {
		for index, name := range freeNames {
			request := buildAcquire(2, true, name, "held")
			request.Operation, request.AcquireId = operation, uint64(1+index)
			f.write(request)
		}
	}
	for _, expectedStatus := range []meridianv1.Status{statusOK, statusLocked, statusOK} {
		for range 2 { // The second transmission answers the probe of a returning client.
			sendAcquisitions(meridianv1.Operation_OPERATION_ACQUIRE)
		}
		f.advanceClock(staleTimeout + scanInterval)
		f.write(buildAcquire(3, false, freeNames...))
		f.apply(f.advanceClock(2 * protocol.ProbeTimeout)...)
		for _, name := range freeNames {
			response := f.write(buildAcquire(3, false, name))
			require.Equal(t, expectedStatus, response.Status)
			f.write(buildRelease(3, response.Token, name))
		}
		if expectedStatus == statusLocked {
			sendAcquisitions(meridianv1.Operation_OPERATION_CANCEL)
		}
	}
}

func TestMissedProbeForOneLockExemptsNoLaterReservation(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "held")
	token := f.write(buildAcquire(1, false, "single")).Token
	sendAcquisition := func(acquireID uint64, names ...string) {
		request := buildAcquire(2, true, names...)
		request.AcquireId = acquireID
		f.write(request)
	}
	sendAcquisition(1, "held")
	sendAcquisition(2, "single")
	f.apply(f.advanceClock(staleTimeout + scanInterval)...)
	f.write(buildRelease(1, token, "single"))
	f.apply(f.advanceClock(2 * protocol.ProbeTimeout)...)
	for range 2 { // The second transmission answers the probe of a returning client.
		sendAcquisition(1, "held")
	}
	f.apply(f.advanceClock(2 * protocol.ProbeTimeout)...)

	sendAcquisition(3, "a", "held")
	f.advanceClock(staleTimeout + scanInterval)
	f.write(buildAcquire(3, false, "a"))
	f.apply(f.advanceClock(2 * protocol.ProbeTimeout)...)
	require.Equal(t, statusOK, f.write(buildAcquire(3, false, "a")).Status)
}

func TestExemptionCoversALateReturnAndANewLeader(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		f := newLegacyFixture(t)
		f.acquire(1, "held")
		f.acquire(2, "a", "held")
		tryFreeLock := func() meridianv1.Status {
			f.advanceClock(staleTimeout + scanInterval)
			f.write(buildAcquire(3, false, "a"))
			f.apply(f.advanceClock(2 * protocol.ProbeTimeout)...)
			return f.write(buildAcquire(3, false, "a")).Status
		}
		require.Equal(t, statusOK, tryFreeLock())
		f.releaseHolder("a")
		for range 2 { // Another acquisition answers the probe of a returning client.
			standby := buildAcquire(2, true, "held")
			standby.AcquireId = 1
			f.write(standby)
		}
		f.apply(f.advanceClock(2 * protocol.ProbeTimeout)...)
		f.acquire(2, "a", "held")
		if changesLeader {
			follower := newLegacyFixture(t)
			follower.catchUpWith(f)
			f, follower.lastRequestID = follower, f.lastRequestID
			f.state.StartLeading(f.context.Now)
		}
		require.Equal(t, statusLocked, tryFreeLock())
	}
}
