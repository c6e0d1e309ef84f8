package locktable

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// Each case emulates a bug in a caller, on a table where one session holds "held" and another waits for it.
func TestViolatedInvariantStopsTheReplica(t *testing.T) {
	for expected, violateInvariant := range map[string]func(*Table, lockstore.WaiterKey){
		"while it has 1 grants": func(table *Table, key lockstore.WaiterKey) { table.startGrant(key, protocol.ModeShared, 0, 0) },
		"while token":           func(table *Table, key lockstore.WaiterKey) { table.SetHolder(key, 1, 0) },
		"which has ended": func(table *Table, key lockstore.WaiterKey) {
			table.EndSession(key.Session)
			table.endGrant(key.Lock, causeReleased)
			table.startGrant(key, protocol.ModeExclusive, 0, 0)
		},
		"must be from 1 to the revision": func(table *Table, key lockstore.WaiterKey) {
			table.Revision = 0
			table.endGrant(key.Lock, causeReleased)
		},
		"with frozen move 7": func(table *Table, key lockstore.WaiterKey) {
			table.FrozenMoveID = 7
			table.endGrant(key.Lock, causeReleased)
		},
		"reached revision -": func(table *Table, _ lockstore.WaiterKey) {
			table.Revision = math.MaxInt64
			table.AdvanceRevision()
		},
		"from the state suspended to held": func(table *Table, key lockstore.WaiterKey) {
			waiting := table.GetAcquisition(table.FindWaiter(key))
			table.suspend(waiting)
			table.grant(waiting)
		},
		"is deleted with token":   func(table *Table, key lockstore.WaiterKey) { table.DeleteLock(key.Lock) },
		"is deleted with 0 locks": func(table *Table, key lockstore.WaiterKey) { table.DeleteSession(key.Session) },
		"is already free": func(table *Table, _ lockstore.WaiterKey) {
			value := lockstore.StoreBytes(&table.Cells, "value")
			table.Cells.Free(value)
			table.Cells.Free(value)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			table := New(lockstore.New(), new(uint32(ExactRepetitionVersion)), &EntryWork{})
			table.Namespace, table.Capacity.MaxSize = &meridianv1.Namespace{Epoch: 1}, 1<<20
			var index lockstore.SessionSlot
			for sessionID := range uint64(2) {
				index = table.CreateSession(sessionID+1, 0, "")
				_, failure := table.Acquire(index, &AcquireCommand{Names: []string{"held"}, AcquireID: 1, Wait: true})
				require.Nil(t, failure)
			}
			defer func() { require.Contains(t, recover(), expected) }()
			violateInvariant(table, lockstore.WaiterKey{Session: index, Lock: table.FindLock("held"), AcquireID: 1})
		})
	}
}
