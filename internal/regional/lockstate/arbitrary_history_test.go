package lockstate

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

var arbitrarySeedCount = flag.Uint64("arbitrary-seeds", 60, "the number of seeds of each test with arbitrary commands")

const arbitraryStepCount = 400

var arbitraryNames = []string{"a", "b", "c", protocol.JoinElectionName("set", "x"), protocol.JoinElectionName("set", "y")}

// arbitraryHistory sends any well-formed command to a leader. Each ID has so few values that collisions are common.
type arbitraryHistory struct {
	*fixture
	random *rand.Rand
	// acquires has the latest ACQUIRE requests.
	acquires []*meridianv1.Request
}

func pickItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func (h *arbitraryHistory) isOneIn(count int) bool { return h.random.IntN(count) == 0 }

// pickGrant returns a name, and the session and token of one of its grants, which may be retained.
func (h *arbitraryHistory) pickGrant() (name string, sessionID uint64, token int64) {
	name, table := pickItem(h.random, arbitraryNames...), h.getTable()
	if head := table.FindLock(name); head != 0 && table.FindOldestGrant(head) != 0 {
		record := table.Locks.Get(pickItem(h.random, slices.Collect(table.IterateGrants(head))...))
		return name, table.Sessions.GetOrZero(record.Holder).ID, int64(record.Token)
	}
	return name, 0, int64(table.Revision)
}

// setRandomTerm changes one of the fields that a repetition must keep.
func (h *arbitraryHistory) setRandomTerm(request *meridianv1.Request, term int) {
	switch term {
	case 0:
		var names []string
		for _, index := range h.random.Perm(len(arbitraryNames))[:pickItem(h.random, 1, 1, 2, 3)] {
			names = append(names, arbitraryNames[index])
		}
		request.Name, request.AdditionalNames = names[0], names[1:]
	case 1:
		request.Shared, request.Permits = h.isOneIn(4), pickItem[uint32](h.random, 0, 0, 0, 0, 2, 3)
	case 2:
		request.MinHoldMs = pickItem[uint32](h.random, 0, 0, 0, 500, 4000)
	case 3:
		names := append([]string{request.Name}, request.AdditionalNames...)
		request.Name, request.AdditionalNames = names[len(names)-1], names[:h.random.IntN(len(names))]
	default:
		request.Wait, request.ExistingOnly, request.SingleUse = !h.isOneIn(5), h.isOneIn(10), h.isOneIn(3)
	}
}

func (h *arbitraryHistory) buildRequest() *meridianv1.Request {
	name, holderID, token := h.pickGrant()
	request := &meridianv1.Request{SessionId: 1 + h.random.Uint64N(6), AcquireId: 1 + h.random.Uint64N(4)}
	choice := h.random.IntN(30)
	switch {
	case choice < 9 || len(h.acquires) == 0:
		request.Operation, request.Value = meridianv1.Operation_OPERATION_ACQUIRE, pickItem(h.random, nil, nil, []byte("value"))
		for _, term := range []int{0, 1, 2, 4} {
			h.setRandomTerm(request, term)
		}
		h.acquires = append(h.acquires[max(len(h.acquires)-20, 0):], request.CloneVT())
	case choice < 16:
		if request = pickItem(h.random, h.acquires...).CloneVT(); h.isOneIn(2) {
			h.setRandomTerm(request, h.random.IntN(5))
		}
	case choice < 18:
		request = pickItem(h.random, h.acquires...).CloneVT()
		h.setRandomTerm(request, pickItem(h.random, 0, 3, 4, 4))
		request.Operation, request.Value = meridianv1.Operation_OPERATION_CANCEL, nil
		request.MinHoldMs, request.Shared, request.Permits = 0, false, 0
	case choice < 23:
		request.Operation, request.SessionId = meridianv1.Operation_OPERATION_RELEASE, cmp.Or(holderID, request.SessionId)
		request.Name, request.Token, request.ValueSequence = name, token, h.random.Uint64N(3)
		switch choice {
		case 21:
			request.Successor = getSessionLabel(1 + h.random.Uint64N(6))
		case 22:
			request.Operation, request.Value = meridianv1.Operation_OPERATION_PROCLAIM, pickItem(h.random, nil, []byte("next"))
		}
	case choice < 27:
		request.Operation = pickItem(h.random, meridianv1.Operation_OPERATION_CLOSE_SESSION, meridianv1.Operation_OPERATION_CLOSE_SESSION,
			meridianv1.Operation_OPERATION_OPEN_SESSION, meridianv1.Operation_OPERATION_DISCONNECT)
	case choice == 27:
		return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: name, Token: token}
	default:
		return &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Name: "set", Token: token, ElectionMove: &meridianv1.ElectionMove{
				Election: name[len(name)-1:], Revoke: true, Successor: pickItem(h.random, "", getSessionLabel(request.SessionId)),
			},
		}
	}
	h.addressSession(request)
	return request
}

// addressSession makes the sessions share a few tombstone keys.
func (h *arbitraryHistory) addressSession(request *meridianv1.Request) {
	table := h.getTable()
	if record := table.Sessions.GetOrZero(table.FindSession(request.SessionId)); record.ID != 0 && !h.isOneIn(10) {
		request.Incarnation = pickItem(h.random, record.Incarnation, record.Incarnation, record.Incarnation, protocol.AnyIncarnation)
		return
	}
	key := table.Tombstones.GetEndIndex()/2 + h.random.Uint64N(3)
	request.Attach = &meridianv1.Attach{
		Nonce: bits.RotateLeft64(key^request.SessionId, 32), TtlMs: pickItem[uint32](h.random, 2000, 10_000), Label: getSessionLabel(request.SessionId),
	}
}

func (h *arbitraryHistory) sendRequest() {
	request := h.buildRequest()
	if h.isOneIn(30) {
		request.Id = 1 + h.random.Uint64N(h.lastRequestID+1)
	}
	h.gateway, h.connection = pickItem(h.random, "first", "second"), protocol.ConnectionID(1+h.random.IntN(2))
	h.identity, h.isRemote, h.response = protocol.IdentityID(1+request.SessionId%2), h.isOneIn(2), nil
	batch := h.buildBatch(request)
	if request.Operation != meridianv1.Operation_OPERATION_DISCONNECT && protocol.ValidateRequest(request) != nil ||
		!h.state.RejectUnsupportedModes(func() *Context { return h.context }, batch) {
		return
	}
	h.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}})
	if request.Operation == meridianv1.Operation_OPERATION_ACQUIRE && h.state.version >= locktable.ExactRepetitionVersion &&
		h.response.GetId() == request.Id && h.response.Token != 0 {
		h.requireGrant(request, h.response.Token)
	}
}

// requireGrant checks the answer OK to an ACQUIRE.
func (f *fixture) requireGrant(request *meridianv1.Request, token int64) {
	table := f.getTable()
	for _, name := range append([]string{request.Name}, request.AdditionalNames...) {
		index := table.FindOwnLock(table.FindSession(request.SessionId), name, protocol.Token(token))
		require.NotZero(f.t, index, "%v has no grant of %q with token %d", request, name, token)
		require.Equal(f.t, protocol.NewMode(request.Shared, request.Permits), table.Locks.Get(index).Mode)
		require.Equal(f.t, request.MinHoldMs != 0, table.GetHold(index).EndAge != 0)
	}
}

// buildLeaderCommand returns one that a leader could propose, but at any time.
func (h *arbitraryHistory) buildLeaderCommand() *statepb.Command {
	table, sessionID := h.getTable(), 1+h.random.Uint64N(6)
	tableID, incarnation := table.Namespace.TableId, table.Sessions.GetOrZero(table.FindSession(sessionID)).Incarnation
	sessions := &statepb.SessionList{Namespace: testNamespace, TableId: tableID, SessionIds: []uint64{sessionID}, Incarnations: []uint64{incarnation}}
	name, _, token := h.pickGrant()
	grants := &statepb.GrantList{Namespace: testNamespace, TableId: tableID, Grants: []*statepb.Grant{
		{Name: name, Token: token, ValidityEndAgeMs: uint64(table.Age.Milliseconds()) + 1000},
	}}
	switch choice := h.random.IntN(16); {
	case choice == 0:
		return &statepb.Command{Kind: &statepb.Command_Expire{Expire: sessions}}
	case choice == 1:
		return &statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: sessions}}
	case choice == 2:
		return &statepb.Command{Kind: &statepb.Command_SetStale{SetStale: sessions}}
	case choice == 3:
		return &statepb.Command{Kind: &statepb.Command_EndRetention{EndRetention: grants}}
	case choice == 4:
		return &statepb.Command{Kind: &statepb.Command_SetValidityEnd{SetValidityEnd: grants}}
	case choice < 7 && h.state.version == LatestVersion: // Earlier formats have no single result for colliding keys.
		return &statepb.Command{Kind: &statepb.Command_TrimTombstones{TrimTombstones: &statepb.TombstoneTrim{
			Namespace: testNamespace, TableId: tableID, FirstIndex: min(table.Tombstones.FirstIndex+1, table.Tombstones.GetEndIndex()),
		}}}
	case choice < 9:
		list := &statepb.AcquisitionList{Namespace: testNamespace, TableId: tableID}
		for index := range table.IterateSessionWaiters(table.FindSession(sessionID)) {
			record := table.Waiters.Get(index)
			list.Acquisitions = append(list.Acquisitions, &statepb.Acquisition{
				SessionId: sessionID, AcquireId: record.AcquireID, Name: string(table.GetLockName(record.Lock)), LastRequestId: record.LastRequestID,
			})
		}
		return &statepb.Command{Kind: &statepb.Command_Suspend{Suspend: list}}
	default:
		return &statepb.Command{Kind: &statepb.Command_Reclaim{Reclaim: 1 + h.random.Uint32N(4)}}
	}
}

func (h *arbitraryHistory) runStep() {
	switch choice := h.random.IntN(100); {
	case choice < 70:
		h.sendRequest()
	case choice < 92 && h.getTable().Sessions.GetCount() > 0:
		h.apply(h.buildLeaderCommand())
	case choice < 96:
		h.apply(h.advanceClock(time.Duration(h.random.IntN(1500)) * time.Millisecond)...)
	case choice < 97:
		h.state.StopCopies()
		h.state = h.restoreSnapshot()
		h.state.context = h.context
		h.state.StartLeading(h.context.Now)
		h.context.Term++
	default:
		h.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: pickItem(h.random, arbitraryNames...)})
	}
}

// answerRecorder keeps the fields of responses that depend only on the replicated state.
type answerRecorder struct {
	*fixture
	answers []string
}

func (r *answerRecorder) SendResponse(_ Route, response *meridianv1.Response) {
	if response.Id != 0 { // An event needs a route, which no snapshot has.
		r.answers = append(r.answers, fmt.Sprint(response.Id, response.Status, response.Reason,
			response.Token, response.Slot, response.Incarnation, response.LastRequestId, response.Redundant))
	}
}

// dumpState returns a snapshot's records in an order that does not depend on slots. It keeps that of each lock's
// waiters, and that of each session's locks.
func dumpState(t testing.TB, state *State) (dump []string) {
	var tableCount int
	var previousHolderID uint64
	require.NoError(t, lockstore.ReadRecords(encodeSnapshot(t, state), func() *lockstore.Store { return nil }, func(record *statepb.Record) error {
		if record.UncopiedRecords != nil { // It is no replicated state.
			return nil
		}
		if record.TableStart != nil {
			tableCount++
		}
		if record.Waiter == nil {
			if holderID := record.Lock.GetSessionId(); holderID == 0 || holderID != previousHolderID {
				dump, previousHolderID = append(dump, fmt.Sprint(tableCount)), holderID
			}
		}
		dump[len(dump)-1] += string(protocol.Marshal(record))
		return nil
	}))
	slices.Sort(dump)
	return dump
}

// compareReplicas checks each further entry on three replicas. One never loads another snapshot, one does so before
// each entry, and one at random indexes.
func (f *fixture) compareReplicas(random *rand.Rand) {
	var replicas []*answerRecorder
	for range 3 {
		replicas = append(replicas, &answerRecorder{fixture: &fixture{t: f.t, state: f.restoreSnapshot(), context: f.context}})
	}
	f.onApply = func(entry []byte) {
		expected := dumpState(f.t, f.state)
		for i, replica := range replicas {
			if i == 1 || i == 2 && random.IntN(20) == 0 {
				replica.state = replica.restoreSnapshot()
			}
			context := &Context{
				Now: f.context.Now, Drift: f.context.Drift, Index: f.context.Index, LeaseMilliseconds: f.context.LeaseMilliseconds,
				GetGatewayID: f.context.GetGatewayID, GetRegionName: f.context.GetRegionName, Output: replica,
			}
			replica.answers = nil
			require.NoError(f.t, replica.state.Apply(context, entry))
			require.Equal(f.t, expected, dumpState(f.t, replica.state), "replica %d at index %d", i, context.Index)
			require.Equal(f.t, f.state.capacity.Size, replica.state.capacity.Size)
			if table := f.getTable(); table == nil || table.tracker == nil { // A restored replica waits longer for the secondary.
				require.Equal(f.t, replicas[0].answers, replica.answers, "replica %d at index %d", i, context.Index)
			}
		}
	}
}

// moveTable continues the history in another group. The table travels in two parts.
func (h *arbitraryHistory) moveTable() {
	destination, base := newFixture(h.t), &lockstore.TableCapture{}
	destination.compareReplicas(h.random)
	for sequence := range uint64(2) {
		for range 30 {
			h.sendRequest()
		}
		capture := h.getTable().Capture()
		destination.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
			Namespace: testNamespace, MoveId: 5, Sequence: sequence, Data: encodeChanges(h.t, capture, base), Final: sequence == 1,
		}}})
		base = capture
	}
	destination.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 5, Imported: true})
	require.NotNil(h.t, destination.getTable())
	destination.lastRequestID, h.fixture = h.lastRequestID, destination
}

func runArbitraryHistories(t *testing.T, run func(t *testing.T, seed uint64, random *rand.Rand)) {
	for seed := range *arbitrarySeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed, rand.New(rand.NewPCG(seed, 11)))
		})
	}
}

func TestArbitraryCommandsLeaveRestoredReplicasEqual(t *testing.T) {
	runArbitraryHistories(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		h := &arbitraryHistory{fixture: newFixture(t), random: random}
		h.setVersion(min(CurrentRulesVersion-1+uint32(seed%4), LatestVersion))
		h.compareReplicas(random)
		for step := range arbitraryStepCount {
			if step == arbitraryStepCount/2 && h.state.version < LatestVersion {
				h.state.StartLogClock(h.context.Now)
				h.upgrade()
			} else if step == arbitraryStepCount*3/4 {
				h.moveTable()
			}
			h.runStep()
		}
	})
}

func TestArbitraryCommandsLeaveRestoredSecondariesEqual(t *testing.T) {
	runArbitraryHistories(t, func(t *testing.T, _ uint64, random *rand.Rand) {
		f := newCopyFixture(t)
		f.context.Output = f.fixture // Request IDs repeat.
		f.compareReplicas(random)
		f.secondary.compareReplicas(random)
		h := &arbitraryHistory{fixture: f.fixture, random: random}
		for range arbitraryStepCount / 2 {
			if h.runStep(); h.isOneIn(5) {
				f.synchronize()
				f.logAcknowledgements()
			}
		}
		h.fixture = f.takeOver()
		for range arbitraryStepCount / 2 {
			h.runStep()
		}
	})
}
