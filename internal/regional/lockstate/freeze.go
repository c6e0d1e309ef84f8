package lockstate

// The source of a move freezes its table, sends the last changes, and then logs
// one of two commands. An ownership release is final: only the global log can end
// the freeze after it. Unfreeze gives the move up, and serves again. The first to
// be applied wins, whichever leaders proposed them. Before format version 3, and
// for a deletion, the freeze is as final as an ownership release.

import (
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	unfreezeVersion = 3
	// conditionalDeletionVersion is the first at which every replica reads Move.RequiresNoLocks.
	conditionalDeletionVersion = 5
	// convertedHandleVersion is the first at which a freeze marks the handles of sessions from before format 6.
	convertedHandleVersion = 7
	// endedInheritanceVersion is the first at which a freeze forgets which sessions came with an earlier move.
	endedInheritanceVersion = 7
)

// HasAbandonedMove reports whether the table was unfrozen during its pending move, or had a lock that prevents its deletion.
func (t *Table) HasAbandonedMove() bool {
	return t.Namespace.Move != nil && protocol.MoveID(t.Namespace.Move.Id) == t.AbandonedMoveID
}

// MayFreeze is false for a conditional deletion until the log's version lets a freeze check for locks,
// and for a move until the source of the previous one has stopped its renewals.
func (s *State) MayFreeze(table *Table) bool {
	if directory.AwaitsSource(table.Namespace) && !directory.IsBeingDeleted(table.Namespace) {
		return false
	}
	return !table.Namespace.Move.GetRequiresNoLocks() || s.version >= conditionalDeletionVersion
}

// findMovingTable returns the table of step, unless its move has ended.
func (s *State) findMovingTable(step *statepb.MoveStep) *Table {
	if table := s.tablesByName[step.Namespace]; table != nil && table.Namespace.Move != nil && table.Namespace.Move.Id == step.MoveId {
		return table
	}
	return nil
}

func (s *State) freezeTable(step *statepb.MoveStep, now clock.Instant) {
	// Guard FREEZE_ONCE: the destination keeps the first frozen table of a move.
	if table := s.findMovingTable(step); table != nil && !table.IsFrozen() && !table.HasAbandonedMove() {
		if s.version >= conditionalDeletionVersion && table.Namespace.Move.RequiresNoLocks && table.LockCount() > 0 {
			table.AbandonedMoveID = protocol.MoveID(table.Namespace.Move.Id)
			return
		}
		if s.version >= convertedHandleVersion {
			table.markConvertedHandles()
		}
		// If the table stays, this group is the source that the directory names next, and has recorded its own renewals.
		if table.refreshAge(); s.version >= endedInheritanceVersion && !directory.AwaitsSource(table.Namespace) && table.Age >= table.InheritedUntilAge {
			table.InheritedRevision = 0
		}
		table.FrozenMoveID, table.frozenAt = protocol.MoveID(step.MoveId), now
		table.closeGrantBlock() // The destination will fetch it.
		table.MayUnfreeze = s.version >= unfreezeVersion && table.Namespace.Move.DestinationGroup != ""
	}
}

// markConvertedHandles precedes the last changes of a move, so that its source and its destination agree on which sessions
// have handles. Formats before 6 did not record that, but only gRPC and HTTP callers use up acquire IDs.
func (t *Table) markConvertedHandles() {
	for index, record := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		if record.UsedAcquireIDs != 0 && !record.HasHandle {
			t.Sessions.Edit(index).HasHandle = true
		}
	}
}

// releaseTableOwnership has no effect after an unfreeze. Guard OWNERSHIP_RELEASE_FROZEN.
func (s *State) releaseTableOwnership(step *statepb.MoveStep, proposedAt clock.Instant) {
	if table := s.findMovingTable(step); table != nil && table.MayUnfreeze {
		table.MayUnfreeze, table.releaseProposedAt = false, proposedAt
	}
}

func (s *State) unfreezeTable(step *statepb.MoveStep, now clock.Instant) {
	if table := s.findMovingTable(step); table != nil && table.MayUnfreeze { // Guard OWNERSHIP_RELEASE_FINAL.
		table.endFreeze(now)
		table.AbandonedMoveID = protocol.MoveID(step.MoveId)
		s.mayNeedReclaim = s.mayNeedReclaim || table.HasEndedSessions()
	}
}

// endFreeze adds the time of the freeze to every session, since its renewals may have been rejected meanwhile.
// Those that were accepted are recorded like any other. Guard FROZEN_RENEWAL_RECORDED.
func (t *Table) endFreeze(now clock.Instant) {
	if t.frozenAt == 0 || t.Version() < CurrentRulesVersion {
		t.renewAllLiveness(now)
	} else {
		t.extendAllLiveness(now.Sub(t.frozenAt), now)
	}
	t.FreezeState, t.releaseProposedAt, t.firstRetryAt, t.frozenAt = lockstore.FreezeState{}, 0, 0, 0
}

func (t *Table) encodeStart() *statepb.TableStart {
	start := &statepb.TableStart{
		Namespace: t.Namespace.Name, FrozenMoveId: uint64(t.FrozenMoveID), MayUnfreeze: t.MayUnfreeze, AbandonedMoveId: uint64(t.AbandonedMoveID),
	}
	if t.tracker != nil {
		start.ChangedIndex, start.AcknowledgedIndex = t.tracker.changedIndex, t.tracker.loggedIndex
		start.IsCopyStalled = t.tracker.isStalled
	}
	return start
}

func decodeFreezeState(start *statepb.TableStart) lockstore.FreezeState {
	return lockstore.FreezeState{
		FrozenMoveID: protocol.MoveID(start.FrozenMoveId), MayUnfreeze: start.MayUnfreeze,
		AbandonedMoveID: protocol.MoveID(start.AbandonedMoveId),
	}
}
