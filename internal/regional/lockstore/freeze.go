package lockstore

import (
	"github.com/cinderholt/meridian/internal/protocol"
)

// FreezeState is a table's replicated progress in its pending move.
type FreezeState struct {
	// FrozenMoveID is 0 unless the table is frozen.
	FrozenMoveID protocol.MoveID
	MayUnfreeze  bool
	// AbandonedMoveID is the last move for which the table was unfrozen.
	AbandonedMoveID protocol.MoveID
}

// IsFrozen reports whether the table has stopped changing for its pending move.
func (t *Store) IsFrozen() bool { return t.FrozenMoveID != 0 }
