package lockstate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// The seeds from firstSeedWithModes on have shared locks and permits.
const firstSeedWithModes, seedCount = 120, 180

// newFixtureForSeed alternates between the current format and the previous one.
func newFixtureForSeed(t *testing.T, seed uint64) *fixture {
	if seed%2 == 0 || seed >= firstSeedWithModes {
		f := newFixture(t)
		f.hasLockModes = seed >= firstSeedWithModes
		return f
	}
	return newLegacyFixture(t)
}

func (f *fixture) applyRandomCommands(random *rand.Rand, count int) {
	for range count {
		var names []string
		for _, i := range random.Perm(12)[:1+random.IntN(5)/3*random.IntN(3)] {
			names = append(names, fmt.Sprint(strings.Repeat("n", i*9), i))
		}
		sessionID, holder := 1+random.Uint64N(8), f.getTable().describeLock(names[0], "")
		value := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(2)*random.IntN(150))
		request := buildAcquire(sessionID, random.IntN(4) > 0, names...)
		if holders := holder.GetHolders(); len(holders) > 0 {
			drawn := holders[random.IntN(len(holders))]
			holder.SessionId, holder.Token = drawn.SessionId, drawn.Token
		}
		switch choice := random.IntN(24); {
		case choice < 10 && f.hasLockModes:
			if request.MinHoldMs = 3000 * random.Uint32N(2); len(names) == 1 && len(names[0])%2 == 0 {
				request.Permits = 3 - random.Uint32N(8)/7
			} else {
				request.Shared = true
			}
		case choice < 11:
			request.Value = value
		case choice < 17 && holder.GetHeld():
			request = buildRelease(holder.SessionId, holder.Token, names[0])
			if choice == 11 {
				request.Successor = getSessionLabel(sessionID)
			}
			if choice == 12 {
				request.Operation, request.Value = meridianv1.Operation_OPERATION_PROCLAIM, value
			}
		case choice < 19:
			request.Operation, request.AcquireId = meridianv1.Operation_OPERATION_CANCEL, f.lastRequestID-random.Uint64N(3)
		case choice == 19:
			request.Operation = meridianv1.Operation_OPERATION_CLOSE_SESSION + meridianv1.Operation(random.IntN(3))
		case choice == 20:
			f.apply(f.advanceClock(time.Duration(random.IntN(8)) * time.Second)...)
			continue
		default:
			f.reclaim(1 + random.Uint32N(4))
			continue
		}
		request.SingleUse = sessionID%2 == 0
		f.write(request)
	}
}

// dumpTable returns a table's records in an order that does not depend on slots.
// Each waiter stays behind its lock.
func dumpTable(t *testing.T, table interface {
	Capture() *lockstore.TableCapture
}) []string {
	var records []string
	require.NoError(t, lockstore.ReadRecords(encodeChanges(t, table.Capture(), &lockstore.TableCapture{}), func() *lockstore.Store { return nil }, func(record *statepb.Record) error {
		if record.Waiter == nil {
			records = append(records, "")
		}
		records[len(records)-1] += string(protocol.Marshal(record))
		return nil
	}))
	slices.Sort(records)
	return records
}

func TestRestoredReplicaStaysEqual(t *testing.T) {
	for seed := range uint64(seedCount) {
		f, random := newFixtureForSeed(t, seed), rand.New(rand.NewPCG(seed, 0))
		f.applyRandomCommands(random, 300)
		writeSnapshot := f.state.CaptureSnapshot()
		f.entries = nil
		f.applyRandomCommands(random, 100)

		var snapshot bytes.Buffer
		require.NoError(t, writeSnapshot(&snapshot))
		follower, err := Restore(snapshot.Bytes(), 1)
		require.NoError(t, err)
		for _, entry := range f.entries {
			require.NoError(t, follower.Apply(&Context{GetGatewayID: f.context.GetGatewayID}, entry))
		}
		require.Equal(t, dumpTable(t, f.getTable()), dumpTable(t, follower.tables[0]), "seed %d", seed)
	}
}

func TestExpiryReclaimsEveryRecord(t *testing.T) {
	for seed := range uint64(seedCount) {
		f := newFixtureForSeed(t, seed)
		f.applyRandomCommands(rand.New(rand.NewPCG(seed, 1)), 400)
		f.apply(f.advanceClock(2 * testTTL)...)
		f.reclaim(10_000)
		table := f.getTable()
		require.Zero(t, table.Sessions.GetCount()+table.Locks.GetCount()+table.Waiters.GetCount()+table.Cells.GetCount(), "seed %d", seed)
	}
}

func TestMoveDeliversTheFrozenTable(t *testing.T) {
	for seed := range uint64(seedCount) {
		source, destination, random := newFixtureForSeed(t, seed), newFixtureForSeed(t, seed), rand.New(rand.NewPCG(seed, 2))
		importChanges := func(capture, base *lockstore.TableCapture, sequence uint64) {
			chunk := &statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
				Namespace: testNamespace, MoveId: 5, StreamId: 1, Sequence: sequence, Data: encodeChanges(t, capture, base), Final: sequence == 1,
			}}}
			destination.apply(chunk, chunk)
			var err error
			destination.state, err = Restore(encodeSnapshot(t, destination.state), destination.context.Now)
			require.NoError(t, err)
		}

		source.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 5}})
		source.applyRandomCommands(random, 200)
		base := source.getTable().Capture()
		importChanges(base, &lockstore.TableCapture{}, 0)
		source.applyRandomCommands(random, random.IntN(80))
		source.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: &statepb.MoveStep{Namespace: testNamespace, MoveId: 5}}})
		require.Equal(t, statusRetry, source.read(buildRenewal(1, 1)).Status)
		importChanges(source.getTable().Capture(), base, 1)
		require.True(t, destination.importReply.Complete)
		require.Equal(t, dumpTable(t, source.getTable()), dumpTable(t, destination.state.imports[testNamespace].table), "seed %d", seed)

		destination.advanceClock(time.Hour)
		destination.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 5, Imported: true})
		require.Equal(t, source.getTable().LockCount(), destination.getTable().LockCount())
		require.Empty(t, destination.advanceClock(testTTL/2-1), "imported sessions get a full TTL")
	}
}

func TestTakeoverDiscardsTheTable(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "a").Token
	f.applyView(9, &meridianv1.Namespace{Group: "local", Epoch: 3, TableId: 9})
	require.Greater(t, f.acquire(2, "a").Token, token)
}

func TestVersion1SnapshotOpens(t *testing.T) {
	data, err := os.ReadFile("testdata/snapshot-v1")
	require.NoError(t, err)
	f := newFixture(t)
	f.lastRequestID = 100
	f.state, err = Restore(data, f.context.Now)
	require.NoError(t, err)
	require.Equal(t, "primary", string(f.getLock("a").Value))
	f.releaseHolder("a")
	require.EqualValues(t, 2, f.getLock("b").SessionId)
}

func FuzzRestore(f *testing.F) {
	source := newFixture(f)
	source.applyRandomCommands(rand.New(rand.NewPCG(1, 3)), 30)
	f.Add(encodeSnapshot(f, source.state))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := Restore(data, 1)
		if err != nil {
			return
		}
		state.context = &Context{}
		state.reclaimSessions(state.context, 1000)
		_, err = Restore(encodeSnapshot(t, state), 1)
		require.NoError(t, err)
	})
}

// describeLocks returns what readers see of the locks of applyRandomCommands, and the queues in order.
func (f *fixture) describeLocks() (described []string) {
	table := f.getTable()
	for index := range table.Locks.Iterate(0, table.Locks.GetCapacity()) {
		state := table.describeLock(string(table.GetLockName(index)), "")
		text := fmt.Sprintf("%s %d %d %x %d:", state.Name, state.SessionId, state.Token, state.Value, state.WaiterCount)
		if record := table.Locks.Get(index); table.isTentative(index) {
			text += fmt.Sprint(" ", table.Sessions.Get(record.Holder).ID, "/", record.AcquireID)
		}
		for queued := range table.IterateLockQueue(index) {
			record := table.Waiters.Get(queued)
			text += fmt.Sprint(" ", table.Sessions.Get(record.Session).ID, "/", record.AcquireID)
		}
		described = append(described, text)
	}
	slices.Sort(described)
	return described
}

// A replica that has loaded a snapshot, and a destination that imports the table, convert it alike.
func TestUpgradeKeepsEveryLockAndQueue(t *testing.T) {
	offerCount := 0
	for seed := range uint64(4 * seedCount) {
		f, random := newLegacyFixture(t), rand.New(rand.NewPCG(seed, 5))
		f.applyRandomCommands(random, 150)
		f.apply(f.advanceClock(time.Second)...)
		f.applyRandomCommands(random, random.IntN(6))
		follower, destination := f.newFollower(), newFixture(t)
		destination.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
			Namespace: testNamespace, MoveId: 5, Data: encodeChanges(t, f.getTable().Capture(), &lockstore.TableCapture{}), Final: true,
		}}})
		destination.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 5, Imported: true})
		if f.getTable().hasTentativeGrants() {
			offerCount++
		}

		expected := f.describeLocks()
		f.entries = nil
		f.upgrade()
		require.Equal(t, expected, f.describeLocks(), "seed %d", seed)
		require.Equal(t, expected, destination.describeLocks(), "seed %d", seed)
		f.applyRandomCommands(random, 100)
		for _, entry := range f.entries {
			require.NoError(t, follower.state.Apply(&Context{GetGatewayID: f.context.GetGatewayID}, entry))
		}
		require.Equal(t, dumpTable(t, f.getTable()), dumpTable(t, follower.getTable()), "seed %d", seed)
		require.Equal(t, f.state.capacity.Size, f.newFollower().state.capacity.Size, "seed %d", seed)
	}
	require.Greater(t, offerCount, 20)
}

func TestGroupWithAnEarlierFormatRejectsAMove(t *testing.T) {
	source, destination := newFixture(t), newLegacyFixture(t)
	source.acquire(1, "a")
	destination.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
		Namespace: "arriving", MoveId: 5, Data: encodeChanges(t, source.getTable().Capture(), &lockstore.TableCapture{}), Final: true,
	}}})
	require.Equal(t, &peerpb.ImportReply{Namespace: "arriving", MoveId: 5, Version: CurrentRulesVersion - 1}, destination.importReply)
	require.Empty(t, destination.state.imports)
}
