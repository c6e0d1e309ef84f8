package legacytable

import (
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// DropLaterFields removes from an imported record what a release with that format version did not read.
func DropLaterFields(record *statepb.Record, version uint32) {
	record.TableHeader, record.ElectionSet, record.RemovedGrant = nil, nil, nil // The record is then of an unknown kind, which rejects the move.
	if record.Session != nil {
		dropLaterSessionFields(record.Session, version)
	}
	if record.Lock != nil {
		dropLaterLockFields(record.Lock, version)
	}
	if version < AbandonedWaiterVersion && record.Waiter != nil {
		record.Waiter.LastRequestId, record.Waiter.Abandoned = 0, false
	}
	if record.TableEnd != nil {
		record.TableEnd.TombstoneIdentities = nil
	}
	if version < tombstoneVersion && record.TableEnd != nil {
		record.TableEnd.FirstTombstoneIndex, record.TableEnd.Tombstones = 0, nil
	}
}

func dropLaterSessionFields(encoded *statepb.Session, version uint32) {
	if version < singleUseVersion {
		encoded.UsedAcquireIds = nil
	}
	if version < tentativeGrantVersion {
		encoded.Stale, encoded.FirstTentativeToken = false, 0
	}
	if version < MissedTurnVersion {
		encoded.MissedLockChecksum, encoded.PromotedAcquireId = 0, 0
	}
	if version < ReservationCheckVersion {
		encoded.Unresponsive = false
	}
	if version < SkippedTurnListVersion {
		encoded.SkippedTurns = nil
	}
}

func dropLaterLockFields(encoded *statepb.Lock, version uint32) {
	if version < valueSequenceVersion {
		encoded.ValueSequence = 0
	}
	if version < GrantRevocationVersion {
		encoded.Revoked = false
	}
	if version < RemoteTurnVersion {
		encoded.RemoteTurnCount = 0
	}
	if version < rejectedReleaseVersion {
		encoded.RejectedReleaseSequence = 0
	}
	if version < AbandonedWaiterVersion {
		encoded.Abandoned = false
	}
}
