package lockstate

// A stalled secondary keeps the blocks of its history from becoming final, while local grants continue.
// Their records then wait on the replica's disk, and only their ranges in memory.

import "github.com/cinderholt/meridian/internal/regional/grantlog"

// maxUnspilledGrantSize is the memory of a group's closed blocks beyond which a history that exceeds its share is spilled.
const maxUnspilledGrantSize = maxPendingGrantSize / 4

// HasSpilledGrants reports whether a block that is not final has its records on the disk.
func (s *State) HasSpilledGrants() bool { return s.grants.spillCount > 0 }

func (r *grantRecorder) buildWrite(pending *pendingBlock) grantlog.Write {
	return grantlog.Write{Namespace: r.table.Namespace.Name, Settings: r.settings, Block: pending.block, HeldRecords: pending.heldRecords, Spill: pending.spill}
}

// spillBlocks returns the records that leave the memory.
func (recording *grantRecording) spillBlocks() (spills []grantlog.Write) {
	if recording.pendingSize <= maxUnspilledGrantSize {
		return nil
	}
	for _, r := range recording.busyRecorders {
		if r.closedSize <= maxUnspilledGrantSize/len(recording.busyRecorders) {
			continue
		}
		for i := range r.closed {
			pending := &r.closed[i]
			if size := pending.getSize(); size > 0 {
				pending.spill = grantlog.NewSpill(pending.block.Records, pending.heldRecords)
				spills = append(spills, r.buildWrite(pending))
				pending.block, pending.heldRecords = grantlog.CopyBlockHeader(pending.block), nil
				r.closedSize, recording.pendingSize, recording.spillCount = r.closedSize-size, recording.pendingSize-size, recording.spillCount+1
			}
		}
	}
	return spills
}

// uncountSpills precedes the removal of blocks from a recorder.
func (recording *grantRecording) uncountSpills(blocks []pendingBlock) {
	for i := range blocks {
		if blocks[i].spill != nil {
			recording.spillCount--
		}
	}
}
