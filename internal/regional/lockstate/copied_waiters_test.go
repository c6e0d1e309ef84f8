package lockstate

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// checkCopiedLocks compares what a copy derives from its records with those.
func checkCopiedLocks(t testing.TB, records *lockstore.Store) {
	for index, record := range records.Locks.Iterate(0, records.Locks.GetCapacity()) {
		if record.IsAdditional() {
			continue
		}
		require.False(t, records.IsUnused(record))
		require.True(t, records.IsQueueIndexConsistent(index))
		var next lockstore.WaiterSlot
		for waiter := range records.IterateLockQueue(index) {
			if next == 0 && records.Waiters.Get(waiter).State != lockstore.StateOffered {
				next = waiter
			}
		}
		require.Equal(t, next, records.FindNextWaiter(index))
	}
}

const queueSessionCount = 100

// applyQueueCommand keeps the queue of the lock "a" long, and moves its waiters in each way.
func (c *copyChecker) applyQueueCommand(hasReaders bool) {
	table, sessionID := c.getTable(), 1+c.random.Uint64N(queueSessionCount)
	c.isRemote = sessionID%4 != 0
	var waiters []lockstore.Waiter
	for _, record := range table.Waiters.Iterate(0, table.Waiters.GetCapacity()) {
		waiters = append(waiters, *record)
	}
	request, holder := buildAcquire(sessionID, true, "a"), table.describeLock("a", "")
	if request.Shared = hasReaders && sessionID%8 != 1; len(holder.GetHolders()) > 0 {
		holder.SessionId, holder.Token = holder.Holders[0].SessionId, holder.Holders[0].Token
	}
	switch choice := c.random.IntN(16); {
	case len(waiters) < 70 || choice < 2:
		if request.Value = bytes.Repeat([]byte{1}, c.random.IntN(3)); request.Shared {
			request.Value = nil
		} else if choice == 0 {
			request.AdditionalNames = []string{"b"}
		}
	case choice < 6 && holder.GetHeld():
		if request = buildRelease(holder.SessionId, holder.Token, "a"); choice < 4 {
			request.Successor = getSessionLabel(sessionID)
		}
	case choice < 12:
		waiter := waiters[c.random.IntN(len(waiters))]
		if first := table.Locks.Get(table.FindLock("a")).Waiters; first != 0 && choice%2 == 0 {
			waiter = *table.Waiters.Get(first)
		}
		request.SessionId, request.AcquireId, request.Shared = table.Sessions.Get(waiter.Session).ID, waiter.AcquireID, waiter.Mode == protocol.ModeShared
		if waiter.AllNames != 0 {
			request.AdditionalNames = []string{"b"}
		}
		if choice < 8 {
			request.Operation = meridianv1.Operation_OPERATION_CANCEL
		}
	case choice == 12:
		request.Operation = meridianv1.Operation_OPERATION_CLOSE_SESSION + meridianv1.Operation(c.random.IntN(3))
	case choice == 13:
		c.apply(c.advanceClock(time.Duration(c.random.IntN(1500)) * time.Millisecond)...)
		return
	default:
		c.reclaim(4)
		return
	}
	c.write(request)
}

func TestCopyKeepsTheOrderOfALongQueue(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newCopyChecker(t, seed, LatestVersion)
			c.applyCommand = func() { c.applyQueueCommand(seed%3 == 0) }
			c.runSteps(1000)
			c.finishRun(t, seed)
		})
	}
}

func TestCopyBetweenReleases(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			hasEarlierOwner, secondaryVersion := seed%4 < 2, uint32(LatestVersion)
			if !hasEarlierOwner {
				secondaryVersion = FastPolicyVersion
			}
			c := newCopyChecker(t, seed, secondaryVersion)
			c.hasLockModes, c.ignoresVersions = seed%3 == 0, hasEarlierOwner
			c.assignSecondary()
			c.runSteps(250)
			c.ignoresVersions = false
			c.secondary.setVersion(LatestVersion)
			c.runSteps(250)
			c.finishRun(t, seed)
		})
	}
}

// fillQueue adds remote waiters for the lock "a", with 1.6 MB of values.
func (f *copyFixture) fillQueue() (held *meridianv1.Response) {
	f.skipsInvariants, f.secondary.skipsInvariants = true, true
	held = f.complete(fromRemote, buildAcquire(1, false, "a"))
	for index := range uint64(400) {
		request := buildAcquire(2+index, true, "a")
		request.Value = make([]byte, 4000)
		f.complete(fromRemote, request)
	}
	return held
}

func TestChunkOfAHandoverOmitsTheQueue(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		f := newCopyFixture(t)
		follower := f.restoreSnapshot()
		f.onApply = func(entry []byte) {
			require.NoError(t, follower.Apply(&Context{Index: f.context.Index, GetGatewayID: f.context.GetGatewayID}, entry))
		}
		held := f.fillQueue()
		if f.logAcknowledgements(); hasNewLeader {
			f.onApply = func([]byte) {}
			f.replaceLeader(follower)
		}
		f.send(fromRemote, buildRelease(1, held.Token, "a"))
		f.advanceCopies()
		require.Len(t, f.chunks, 1)
		require.Less(t, len(f.chunks[0].Data), 5000)
	}
}

// Release 0.7.0 finds a record of an unknown kind there, and all replicas must agree.
func TestFormat6RejectsSingleWaiters(t *testing.T) {
	for _, record := range []*statepb.Record{{ClearedLock: "a"}, {RemovedWaiter: &statepb.Waiter{}}, {InsertedWaiter: &statepb.InsertedWaiter{}}} {
		records := lockstore.New()
		require.ErrorContains(t, loadRecords(records, protocol.AppendItem(nil, record), FastPolicyVersion, records.LoadCopiedRecord), "unknown kind")
	}
}

func TestWaiterWithoutItsPredecessorIsRejected(t *testing.T) {
	for _, predecessorID := range []uint64{2, 3} {
		records := lockstore.New()
		var errors []error
		for _, record := range []*statepb.Record{
			{Session: &statepb.Session{Id: 1}},
			{Session: &statepb.Session{Id: 2}},
			{InsertedWaiter: &statepb.InsertedWaiter{
				Waiter: &statepb.Waiter{Name: []byte("a"), SessionId: 2, State: statepb.AcquisitionState_ACQUISITION_STATE_SUSPENDED},
			}},
			{InsertedWaiter: &statepb.InsertedWaiter{Waiter: &statepb.Waiter{Name: []byte("a"), SessionId: 1}, PredecessorSessionId: predecessorID}},
		} {
			errors = append(errors, records.LoadCopiedRecord(record))
		}
		require.Equal(t, 3, slices.IndexFunc(errors, func(err error) bool { return err != nil }))
	}
}
