package lockstate

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each case emulates a bug in a caller, on a table where session 1 holds "held"
// and session 2 waits for it.
func TestViolatedInvariantStopsTheReplica(t *testing.T) {
	for expected, violateInvariant := range map[string]func(*Table, waiterKey){
		"while token": func(table *Table, key waiterKey) { table.grantLock(key, 0) },
		"which has ended": func(table *Table, key waiterKey) {
			table.endSession(key.session)
			table.releaseLock(key.lock)
			table.grantLock(key, 0)
		},
		"must be from 1 to the revision": func(table *Table, key waiterKey) {
			table.revision = 1
			table.releaseLock(key.lock)
		},
		"with frozen move 7": func(table *Table, key waiterKey) {
			table.frozenMoveID = 7
			table.releaseLock(key.lock)
		},
		"reached revision -": func(table *Table, _ waiterKey) {
			table.revision = math.MaxInt64
			table.advanceRevision()
		},
		"is deleted with token":   func(table *Table, key waiterKey) { table.deleteLock(key.lock) },
		"is deleted with 0 locks": func(table *Table, key waiterKey) { table.deleteSession(key.session) },
		"is already free": func(table *Table, _ waiterKey) {
			value := storeBytes(&table.cells, "value")
			table.cells.free(value)
			table.cells.free(value)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t)
			f.acquire(1, "held")
			f.acquire(2, "held")
			table := f.getTable()
			defer func() { require.Contains(t, recover(), expected) }()
			violateInvariant(table, waiterKey{session: table.findSession(2), lock: table.findLock("held")})
		})
	}
}
