package lockstate

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const statusNotHeld = meridianv1.Status_STATUS_NOT_HELD

func (f *fixture) cancelSingleUse(acquireID uint64) meridianv1.Status {
	return f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Name: "a", AcquireId: acquireID, SingleUse: true}).Status
}

// cycleSingleUse tries to acquire the lock "a" in session 1, and releases a grant.
func (f *fixture) cycleSingleUse(acquireID uint64) meridianv1.Status {
	request := buildAcquire(1, false, "a")
	request.AcquireId, request.SingleUse = acquireID, true
	status := f.write(request).Status
	if status == statusOK {
		f.releaseHolder("a")
	}
	return status
}

func TestSingleUseIDStartsAtMostOneAcquisition(t *testing.T) {
	for seed := range uint64(seedCount) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		expected := map[uint64]meridianv1.Status{}
		for range 200 {
			acquireID := []uint64{1, math.MaxUint64 - 39}[random.IntN(2)] + random.Uint64N(40)
			if random.IntN(3) == 0 {
				require.Equal(t, statusOK, f.cancelSingleUse(acquireID))
			} else {
				require.Equal(t, expected[acquireID], f.cycleSingleUse(acquireID), "seed %d, acquire_id %d", seed, acquireID)
			}
			expected[acquireID] = statusNotHeld
		}
	}
}

func TestLockedUsesTheIDFromVersion3(t *testing.T) {
	for version, expected := range map[uint32]meridianv1.Status{2: statusOK, 3: statusNotHeld, LatestVersion: statusNotHeld} {
		f := newFixture(t)
		f.setVersion(version)
		f.acquire(2, "a")
		require.Equal(t, statusLocked, f.cycleSingleUse(7))
		f.releaseHolder("a")
		require.Equal(t, expected, f.cycleSingleUse(7), "version %d", version)
	}
}

func TestUsedIDStaysUsedBeyondTheRangeLimit(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	acquireIDs := make([]uint64, protocol.MaxAcquireIDRanges+100)
	for i := range acquireIDs {
		acquireIDs[i] = random.Uint64()
		require.Equal(t, statusOK, f.cancelSingleUse(acquireIDs[i]))
	}
	for _, acquireID := range acquireIDs {
		require.Equal(t, statusNotHeld, f.cycleSingleUse(acquireID))
	}
	require.Len(t, f.getTable().ReadUsedIDs(f.getTable().FindSession(1)), protocol.MaxAcquireIDRanges*lockstore.IDRangeSize)
}

func TestCounterWithGapsWorksBeyondTheRangeLimit(t *testing.T) {
	f := newFixture(t)
	for index := range uint64(protocol.MaxAcquireIDRanges) {
		require.Equal(t, statusOK, f.cycleSingleUse(10*index+5))
		require.Equal(t, statusOK, f.cycleSingleUse(10*index+2), "an overtaken call")
	}
}

func TestVersion4EvictsOnlyTheLeastRecentIDRange(t *testing.T) {
	const scatteredID = 1 << 32
	f := newFixture(t)
	f.setVersion(4)
	for index := range uint64(2 * protocol.MaxAcquireIDRanges) {
		require.Equal(t, statusOK, f.cycleSingleUse(1+index))
	}
	for index := range uint64(protocol.MaxAcquireIDRanges - 1) {
		require.Equal(t, statusOK, f.cycleSingleUse(scatteredID+2*index))
	}
	var err error
	f.state, err = Restore(encodeSnapshot(t, f.state), f.context.Now)
	require.NoError(t, err)
	require.Equal(t, statusNotHeld, f.cycleSingleUse(1))

	require.Equal(t, statusOK, f.cancelSingleUse(2))
	require.Equal(t, statusOK, f.cycleSingleUse(math.MaxUint64))
	require.Equal(t, statusNotHeld, f.cycleSingleUse(1))
	require.Equal(t, statusNotHeld, f.cycleSingleUse(scatteredID+2))
	require.Equal(t, statusOK, f.cycleSingleUse(scatteredID))
}

func TestFullGroupRejectsOnlyCancellationsOfUnusedIDs(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, statusOK, f.cycleSingleUse(7))
	f.state.capacity.MaxSize = f.state.capacity.Size
	require.Equal(t, statusOK, f.cancelSingleUse(7))
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.cancelSingleUse(9))
}

// BenchmarkUsedIDs times what single_use adds to an ACQUIRE.
func BenchmarkUsedIDs(b *testing.B) {
	for name, stride := range map[string]uint64{"consecutive": 1, "scattered": 2} {
		b.Run(name, func(b *testing.B) {
			table := newFixture(b).getTable()
			sessionIndex := table.CreateSession(1, 1, "")
			for acquireID := stride; b.Loop(); acquireID += stride {
				if table.IsUsedID(sessionIndex, acquireID) {
					b.Fatalf("the new acquire_id %d is reported as used", acquireID)
				}
				table.RecordUsedID(sessionIndex, acquireID)
			}
		})
	}
}
