package flowcontrol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const requestNameSize = 60

// queueFixture drives a WriteQueue as a leader does. Each connection's request IDs count from 1.
type queueFixture struct {
	WriteQueue
	now         clock.Instant
	lastBatchID uint64
	lastIDs     map[protocol.ConnectionID]uint64
	pending     []*peerpb.Batch
	// These describe the next batches.
	isRemote, isLogBehind bool
	lastBatch             *peerpb.Batch
}

func newQueueFixture() *queueFixture {
	f := &queueFixture{now: clock.Instant(time.Hour), lastIDs: map[protocol.ConnectionID]uint64{}}
	f.SetDemand(Demand{IsShared: true})
	return f
}

// addBatch sends requestCount requests of each connection. A connection's identity is its tens digit.
func (f *queueFixture) addBatch(hasBulk bool, requestCount int, connections ...protocol.ConnectionID) {
	f.lastBatchID++
	batch, request := &peerpb.Batch{Id: f.lastBatchID, HasBulk: hasBulk, IsRemote: f.isRemote}, &meridianv1.Request{Name: string(make([]byte, requestNameSize))}
	for _, connection := range connections {
		segment := protocol.Segment{Connection: connection, Identity: protocol.IdentityID(connection / 10)}
		for range requestCount {
			f.lastIDs[connection]++
			request.Id, request.SessionId = f.lastIDs[connection], batch.Id
			segment.Items = protocol.AppendItem(segment.Items, request)
		}
		batch.Segments = protocol.AppendSegment(batch.Segments, segment)
	}
	f.lastBatch = batch
	f.AddBatch(batch, f.isLogBehind, f.now, f.logPart)
}

func (f *queueFixture) logPart(part *peerpb.Batch) { f.pending = append(f.pending, part) }

func (f *queueFixture) proposeEntry() (parts []*peerpb.Batch, entry LoggedEntry) {
	f.LogWaitingWrites(maxLogWindow, false, f.now, f.logPart)
	parts, f.pending = f.pending, nil
	bulkSize := 0
	for _, part := range parts {
		bulkSize += GetBulkSize(part)
	}
	return parts, f.RecordProposal(bulkSize, bulkSize)
}

// applyEntry visits the requests of the next entry, and calls completeBatch after each part that has an ID.
func (f *queueFixture) applyEntry(t *testing.T, visit func(protocol.ConnectionID, *meridianv1.Request), completeBatch func(id uint64)) {
	parts, entry := f.proposeEntry()
	for _, part := range parts {
		for segment, rest, err := protocol.CutSegment(part.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
			var frame meridianv1.RequestFrame
			require.NoError(t, frame.UnmarshalVT(segment.Items))
			for _, request := range frame.Requests {
				visit(segment.Connection, request)
			}
		}
		if part.Id != 0 {
			completeBatch(part.Id)
		}
	}
	f.RecordApply(entry, time.Millisecond)
}

func (f *queueFixture) countAppliedRequests(t *testing.T, entryCount int) map[protocol.ConnectionID]int {
	counts := map[protocol.ConnectionID]int{}
	for range entryCount {
		f.applyEntry(t, func(connection protocol.ConnectionID, _ *meridianv1.Request) { counts[connection]++ }, func(uint64) {})
	}
	return counts
}

func TestSparseWriteOvertakesOnlyOtherConnections(t *testing.T) {
	f := newQueueFixture()
	f.addBatch(true, 3000, 10)
	f.addBatch(false, 1, 11, 20)
	counts := f.countAppliedRequests(t, 1)
	require.Equal(t, []int{1, 1}, []int{counts[11], counts[20]})
	require.InDelta(t, minLogWindow/2, counts[10]*requestNameSize, minLogWindow/2, "the entry takes few bulk writes")

	f.addBatch(false, 1, 10)
	require.Equal(t, 3001-counts[10], f.countAppliedRequests(t, 1)[10], "a sparse write takes those of its connection along")
}

func TestLogIsSharedAmongIdentitiesAndThenConnections(t *testing.T) {
	f := newQueueFixture()
	for _, connection := range []protocol.ConnectionID{10, 11, 12, 20} {
		f.addBatch(true, 20_000, connection)
	}
	counts := f.countAppliedRequests(t, 30)
	require.NotZero(t, f.Size())
	for _, connection := range []protocol.ConnectionID{10, 11, 12} {
		require.InEpsilon(t, counts[20]/3, counts[connection], 0.1)
	}
}

func TestEveryWriteIsLoggedOnceInOrderAndBeforeItsBatchCompletes(t *testing.T) {
	for seed := range uint64(40) {
		f, random := newQueueFixture(), rand.New(rand.NewPCG(seed, 0))
		appliedIDs, completedIDs := map[protocol.ConnectionID]uint64{}, map[uint64]bool{}
		applyEntry := func() {
			f.applyEntry(t, func(connection protocol.ConnectionID, request *meridianv1.Request) {
				if appliedIDs[connection]++; appliedIDs[connection] != request.Id || completedIDs[request.SessionId] {
					require.Failf(t, "wrong order", "seed %d: request %d of connection %d, in batch %d", seed, request.Id, connection, request.SessionId)
				}
			}, func(id uint64) {
				require.False(t, completedIDs[id], "seed %d", seed)
				completedIDs[id] = true
			})
		}
		for range 200 {
			f.SetDemand(Demand{IsShared: true, IsUncontended: random.IntN(20) == 0})
			connections := []protocol.ConnectionID{protocol.ConnectionID(random.IntN(30)), protocol.ConnectionID(random.IntN(30))}
			if f.isRemote, f.isLogBehind = seed%2 == 1 && random.IntN(2) == 0, random.IntN(2) == 0; f.isRemote {
				connections[0], connections[1] = 30+connections[0]/2, 30+connections[1]/2
			}
			if f.addBatch(random.IntN(2) == 0, 1+random.IntN(300), connections[:random.IntN(3)]...); random.IntN(3) == 0 {
				applyEntry()
			}
		}
		for f.Size() > 0 || len(f.pending) > 0 {
			applyEntry()
		}
		require.Equal(t, f.lastIDs, appliedIDs, "seed %d", seed)
		require.Len(t, completedIDs, int(f.lastBatchID), "seed %d", seed)
		require.Zero(t, f.window.pendingSize+f.window.unappliedSize, "seed %d", seed)
	}
}

func TestWriteIsNotLoggedAfterItsGatewayHasFailedIt(t *testing.T) {
	f := newQueueFixture()
	f.addBatch(true, 1, 10)
	f.now = f.now.Add(RequestTimeout)
	f.addBatch(true, 1, 20)
	require.Equal(t, map[protocol.ConnectionID]int{20: 1}, f.countAppliedRequests(t, 2))
	require.Zero(t, f.Size())
}

func TestRemoteWritesWaitOnlyBesideLocalOnesOrAFullLog(t *testing.T) {
	f := newQueueFixture()
	f.isRemote = true
	f.addBatch(false, 1000, 10)
	require.Zero(t, f.Size(), "an idle region takes any amount")
	f.isLogBehind = true
	f.addBatch(false, 1000, 10)
	require.Positive(t, f.Size())
	require.Equal(t, map[protocol.ConnectionID]int{10: 2000}, f.countAppliedRequests(t, 1), "the window does not apply")

	f.isRemote, f.isLogBehind = false, false
	f.addBatch(false, 100, 11)
	f.isRemote = true
	f.addBatch(false, 90, 10)
	require.Zero(t, f.Size(), "the local volume does not wait")
	f.countAppliedRequests(t, 1)
	f.addBatch(false, 5000, 10)
	f.addBatch(false, 1, 20)
	counts := f.countAppliedRequests(t, 1)
	require.Less(t, counts[10], 200)
	require.Equal(t, 1, counts[20]+f.countAppliedRequests(t, 1)[20], "another identity overtakes")

	f.isRemote = false
	f.addBatch(false, 2000, 11)
	require.InDelta(t, 2000/remoteCreditDivisor, f.countAppliedRequests(t, 1)[10], 50, "waiting remote writes get a ninth of the log")
}

func TestCopyOfAWaitingBatchIsNotLoggedTwice(t *testing.T) {
	f := newQueueFixture()
	f.addBatch(true, 1, 10)
	f.AddBatch(f.lastBatch, false, f.now, f.logPart)
	require.Equal(t, 1, f.countAppliedRequests(t, 2)[10])
	f.addBatch(true, 1000, 10)
	count := f.countAppliedRequests(t, 1)[10]
	f.AddBatch(f.lastBatch, false, f.now, f.logPart)
	require.Equal(t, 2000, count+f.countAppliedRequests(t, 100)[10], "the responses to a part may have been lost")
}

// The modeled leader proposes four entries per commit, and applies capacity bytes per second. Its
// commits take commitDelay from changeTime, when the flood has already started.
func TestFloodKeepsTheLeaderBusyWithABoundedLatency(t *testing.T) {
	const (
		step, floodStart, changeTime = 50 * time.Microsecond, time.Second, 2 * time.Second
		measurementStart, end        = 9 * time.Second, 10 * time.Second
	)
	type proposal struct {
		entry                 LoggedEntry
		proposedAt, appliedAt time.Duration
	}
	for _, model := range []struct {
		initialCommitDelay, commitDelay time.Duration
		capacity                        int
	}{
		{time.Millisecond, time.Millisecond, 40 << 20},
		{time.Millisecond, time.Millisecond, 4 << 20},
		{maxCommitDelay, maxCommitDelay, 10 << 20},
		{time.Millisecond, 4 * time.Millisecond, 20 << 20},
		{4 * time.Millisecond, time.Millisecond, 20 << 20},
	} {
		var (
			proposals          []proposal
			idleAt, maxLatency time.Duration
			appliedSize        int
		)
		f, commitDelay := newQueueFixture(), model.initialCommitDelay
		for elapsed := time.Duration(0); elapsed < end; elapsed, f.now = elapsed+step, f.now.Add(step) {
			switch elapsed {
			case changeTime:
				commitDelay = model.commitDelay
			case measurementStart:
				appliedSize, maxLatency = 0, 0
			}
			for ; len(proposals) > 0 && proposals[0].appliedAt <= elapsed; proposals = proposals[1:] {
				latency := elapsed - proposals[0].proposedAt
				f.RecordApply(proposals[0].entry, latency)
				if size := proposals[0].entry.bulkSize; size > 0 {
					f.RecordApplyTime(size, time.Second*time.Duration(size)/time.Duration(model.capacity))
				}
				appliedSize, maxLatency = appliedSize+proposals[0].entry.bulkSize, max(maxLatency, latency)
			}
			for elapsed >= floodStart && f.Size() < maxLogWindow {
				f.addBatch(true, 1000, 10)
			}
			if elapsed%(commitDelay/maxPipelineDepth) == 0 {
				_, entry := f.proposeEntry()
				idleAt = max(idleAt, elapsed+commitDelay) + time.Second*time.Duration(entry.bulkSize)/time.Duration(model.capacity)
				proposals = append(proposals, proposal{entry, elapsed, idleAt})
			}
		}
		require.Greater(t, appliedSize, model.capacity*9/10, "%+v", model)
		require.Less(t, maxLatency, 5*commitDelay+time.Second*2*minLogWindow/time.Duration(model.capacity), "%+v", model)
	}
}

func TestQueueDrainsBeforeRetransmissionsWhenCommitsBecomeSlow(t *testing.T) {
	for _, commitDelay := range []time.Duration{maxCommitDelay, 100 * time.Millisecond, 400 * time.Millisecond} {
		f := newQueueFixture()
		f.countAppliedRequests(t, 10) // The normal latency is 1 ms.
		for f.Size() < 2*contendedQueueCost {
			f.addBatch(true, 1000, 10)
		}
		for deadline := f.now.Add(MinRetransmissionTimeout); f.now < deadline; f.now = f.now.Add(commitDelay) {
			var entries [probeWindowEntryCount]LoggedEntry
			for index := range entries {
				_, entries[index] = f.proposeEntry()
			}
			for _, entry := range entries {
				f.RecordApply(entry, commitDelay)
			}
		}
		require.Zero(t, f.Size(), "commit delay %s", commitDelay)
	}
}

// Each entry waits for the followers' apply of the one before it, and for its own transfer.
func TestFollowersApplyDoesNotRaiseTheNormalLatency(t *testing.T) {
	const commitDelay, timePerByte = time.Millisecond, 50 * time.Nanosecond
	f, previousSize := newQueueFixture(), 0
	f.countAppliedRequests(t, 10)
	for range 20 * probeEntryCount {
		for f.Size() < maxLogWindow {
			f.addBatch(true, 1000, 10)
		}
		_, entry := f.proposeEntry()
		f.RecordApplyTime(Quantum, Quantum*timePerByte)
		f.RecordApply(entry, commitDelay+time.Duration(previousSize+entry.bulkSize)*timePerByte)
		previousSize = entry.bulkSize
	}
	require.Less(t, f.window.getNormalLatency(), commitDelay*3/2)
}

// On a busy machine any entry with bulk writes is slow, whatever its size.
func TestLatencyThatBulkWritesDoNotCauseLeavesTheWindow(t *testing.T) {
	for _, timePerByte := range []time.Duration{15, 60} {
		const entryCount = 2000
		f, appliedSize := newQueueFixture(), 0
		f.countAppliedRequests(t, 10)
		for range entryCount {
			for f.Size() < maxLogWindow {
				f.addBatch(true, 1000, 10)
			}
			_, entry := f.proposeEntry()
			latency := 5 * time.Millisecond
			if entry.isUnloaded {
				latency = time.Millisecond
			}
			f.RecordApplyTime(Quantum, Quantum*timePerByte)
			f.RecordApply(entry, latency)
			appliedSize += entry.bulkSize
		}
		expectedSize := int(windowLatencyFactor * time.Millisecond / timePerByte)
		require.InEpsilon(t, expectedSize, f.window.getFullSize(), 0.15)
		require.Greater(t, appliedSize/entryCount, expectedSize/minWindowEntryCount*2/3)
	}
}

// A session that is created without its gateway's region counts as local, so a takeover would end it.
func TestEveryPartKeepsTheRegionAndNamesItsBatch(t *testing.T) {
	f := newQueueFixture()
	batch := &peerpb.Batch{Id: 7, HasBulk: true, IsRemote: true, RegionId: 99}
	for connection := range protocol.ConnectionID(3000) {
		item := protocol.AppendItem(nil, &meridianv1.Request{Id: 1, Name: string(make([]byte, requestNameSize))})
		batch.Segments = protocol.AppendSegment(batch.Segments, protocol.Segment{Connection: connection + 1, Items: item})
	}
	f.AddBatch(batch, false, f.now, f.logPart)
	var parts []*peerpb.Batch
	for f.Size() > 0 {
		logged, entry := f.proposeEntry()
		f.RecordApply(entry, time.Millisecond)
		parts = append(parts, logged...)
	}
	require.Greater(t, len(parts), 1)
	for index, part := range parts {
		expected := &peerpb.Batch{DividedBatchId: batch.Id, HasBulk: true, IsRemote: true, RegionId: batch.RegionId}
		if index == len(parts)-1 {
			expected.Id, expected.DividedBatchId = batch.Id, 0
		}
		part.Segments = nil
		require.True(t, expected.EqualVT(part), "part %d is {%v}", index, part)
	}
}

func TestRemoteWriteDoesNotPassWaitingOnes(t *testing.T) {
	f := newQueueFixture()
	f.isRemote, f.isLogBehind = true, true
	f.addBatch(false, 1, 10)
	f.isLogBehind = false
	f.addBatch(false, 1, 20)
	require.Empty(t, f.pending)

	var order []protocol.ConnectionID
	f.applyEntry(t, func(connection protocol.ConnectionID, _ *meridianv1.Request) { order = append(order, connection) }, func(uint64) {})
	require.Equal(t, []protocol.ConnectionID{10, 20}, order)
}
