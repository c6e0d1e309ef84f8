package lockstate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// findSuccessorByScan is the definition of a successor, for which the table has an index.
func findSuccessorByScan(table *Table, lockIndex lockstore.LockSlot, label string) lockstore.WaiterSlot {
	for index := range table.IterateLockQueue(lockIndex) {
		record := table.Waiters.Get(index)
		if record.AllNames == 0 && record.Mode == protocol.ModeExclusive && table.current.records.IsResponsive(index) &&
			table.GetLabel(table.Sessions.Get(record.Session)) == label {
			return index
		}
	}
	return 0
}

// runLongQueueStep sends a command for one of the acquisitions. Their sessions have two labels.
func (f *fixture) runLongQueueStep(random *rand.Rand, acquires []*meridianv1.Request) {
	request, table := pickItem(random, acquires...).CloneVT(), f.getTable()
	f.isRemote = random.IntN(2) == 0
	switch choice := random.IntN(20); {
	case choice < 9:
		f.write(request)
	case choice < 11:
		if offer := table.current.records.FindOffer(table.FindLock("a")); offer != 0 { // The offer becomes a missed turn.
			request = acquires[table.Waiters.Get(offer).AcquireID-1].CloneVT()
		}
		request.Operation = meridianv1.Operation_OPERATION_CANCEL
		f.write(request)
	case choice < 14:
		f.disconnectSession(request.SessionId)
	case choice < 16:
		list := table.buildSessionList([]lockstore.SessionSlot{table.FindSession(request.SessionId)})
		f.apply(pickItem(random, &statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: list}}, &statepb.Command{Kind: &statepb.Command_SetStale{SetStale: list}}))
	default:
		if state := f.getLock(request.Name); state.Held {
			release := buildRelease(state.SessionId, state.Token, request.Name)
			release.Successor = pickItem(random, "", getSessionLabel(request.SessionId))
			f.write(release)
		}
	}
}

// The fixture compares each index with its queue after every entry, and a restored replica has other indexes.
func TestLongQueuesMatchTheirIndexes(t *testing.T) {
	const acquisitionCount, stepCount = 200, 250
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 3))
			f.setVersion(CurrentRulesVersion + uint32(min(seed, 1)))
			var acquires []*meridianv1.Request
			for index := range uint64(acquisitionCount) {
				names := pickItem(random, []string{"a"}, []string{"a"}, []string{"a"}, []string{"b"}, []string{"b", "a"}, []string{"c", "a"})
				request := buildAcquire(1+26*random.Uint64N(1+seed)+random.Uint64N(2), true, names...)
				request.AcquireId, request.Shared, request.SingleUse = index+1, len(names) == 1 && random.IntN(10) == 0, random.IntN(40) == 0
				acquires = append(acquires, request)
				f.write(request.CloneVT())
			}
			f.compareReplicas(random)
			for range stepCount {
				f.runLongQueueStep(random, acquires)
				table, label := f.getTable(), getSessionLabel(1+random.Uint64N(3))
				successor, _ := table.current.records.FindSuccessor(table.FindLock("a"), label)
				require.Equal(t, findSuccessorByScan(table, table.FindLock("a"), label), successor)
			}
		})
	}
}
