package lockstate

// The source of a move freezes its table, sends the last changes, and then logs
// one of two commands. An ownership release is final: only the global log can end
// the freeze after it. Unfreeze gives the move up, and serves again. The first to
// be applied wins, whichever leaders proposed them. Before format version 3, and
// for a deletion, the freeze is as final as an ownership release.

import (
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	unfreezeVersion = 3
	// conditionalDeletionVersion is the first at which every replica reads Move.RequiresNoLocks.
	conditionalDeletionVersion = 5
)

// freezeState is a table's replicated progress in its pending move.
type freezeState struct {
	// frozenMoveID is 0 unless the table is frozen.
	frozenMoveID protocol.MoveID
	mayUnfreeze  bool
	// abandonedMoveID is the last move for which the table was unfrozen.
	abandonedMoveID protocol.MoveID
}

// IsFrozen reports whether the table has stopped changing for its pending move.
func (t *rules) IsFrozen() bool { return t.frozenMoveID != 0 }

// MayUnfreeze reports whether the table is frozen, but not released.
func (t *Table) MayUnfreeze() bool { return t.mayUnfreeze }

// HasAbandonedMove reports whether the table was unfrozen during its pending move, or had a lock that prevents its deletion.
func (t *Table) HasAbandonedMove() bool {
	return t.namespace.Move != nil && protocol.MoveID(t.namespace.Move.Id) == t.abandonedMoveID
}

// MayFreeze is false for a conditional deletion until the log's version lets a freeze check for locks.
func (s *State) MayFreeze(table *Table) bool {
	return !table.namespace.Move.GetRequiresNoLocks() || s.version >= conditionalDeletionVersion
}

// findMovingTable returns the table of step, unless its move has ended.
func (s *State) findMovingTable(step *statepb.MoveStep) *Table {
	if table := s.tablesByName[step.Namespace]; table != nil && table.namespace.Move != nil && table.namespace.Move.Id == step.MoveId {
		return table
	}
	return nil
}

func (s *State) freezeTable(step *statepb.MoveStep, now clock.Instant) {
	// Guard FREEZE_ONCE: the destination keeps the first frozen table of a move.
	if table := s.findMovingTable(step); table != nil && !table.IsFrozen() && !table.HasAbandonedMove() {
		if s.version >= conditionalDeletionVersion && table.namespace.Move.RequiresNoLocks && table.LockCount() > 0 {
			table.abandonedMoveID = protocol.MoveID(table.namespace.Move.Id)
			return
		}
		table.frozenMoveID, table.frozenAt = protocol.MoveID(step.MoveId), now
		table.mayUnfreeze = s.version >= unfreezeVersion && table.namespace.Move.DestinationGroup != ""
	}
}

// releaseTableOwnership has no effect after an unfreeze. Guard OWNERSHIP_RELEASE_FROZEN.
func (s *State) releaseTableOwnership(step *statepb.MoveStep, proposedAt clock.Instant) {
	if table := s.findMovingTable(step); table != nil && table.MayUnfreeze() {
		table.mayUnfreeze, table.releaseProposedAt = false, proposedAt
	}
}

func (s *State) unfreezeTable(step *statepb.MoveStep, now clock.Instant) {
	if table := s.findMovingTable(step); table != nil && table.mayUnfreeze { // Guard OWNERSHIP_RELEASE_FINAL.
		table.endFreeze(now)
		table.abandonedMoveID = protocol.MoveID(step.MoveId)
		s.mayNeedReclaim = s.mayNeedReclaim || table.hasEndedSessions()
	}
}

// endFreeze gives every session a full TTL, since its renewals may have been rejected meanwhile.
func (t *Table) endFreeze(now clock.Instant) {
	t.freezeState, t.releaseProposedAt, t.firstRetryAt, t.frozenAt = freezeState{}, 0, 0, 0
	t.renewAllLiveness(now)
}

func (t *Table) encodeStart() *statepb.TableStart {
	return &statepb.TableStart{
		Namespace: t.namespace.Name, FrozenMoveId: uint64(t.frozenMoveID), MayUnfreeze: t.mayUnfreeze, AbandonedMoveId: uint64(t.abandonedMoveID),
	}
}

func decodeFreezeState(start *statepb.TableStart) freezeState {
	return freezeState{protocol.MoveID(start.FrozenMoveId), start.MayUnfreeze, protocol.MoveID(start.AbandonedMoveId)}
}
