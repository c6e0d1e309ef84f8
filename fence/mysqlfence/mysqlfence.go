// Package mysqlfence fences MySQL transactions. It works with any driver for database/sql, and keeps each
// lock's high-water marks in the InnoDB table meridian.meridian_fence, whatever the connection's database.
package mysqlfence

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"slices"

	"github.com/cinderholt/meridian/fence"
)

// Advance raises the mark of lock to token, as Run does. Once it has returned nil, no fenced transaction with a
// lower token can commit. A new holder calls it before any read that is not part of a fenced transaction that
// commits. After an error other than fence.ErrStaleToken the mark may or may not be raised; call Advance again.
func Advance(ctx context.Context, database *sql.DB, lock string, token int64) error {
	return AdvanceClaim(ctx, database, lock, fence.Claim{Token: token})
}

// AdvanceClaim is Advance for a grant of any mode. Once it has returned nil, no fenced transaction
// of an earlier conflicting grant can commit.
func AdvanceClaim(ctx context.Context, database *sql.DB, lock string, claim fence.Claim) error {
	// Under SERIALIZABLE, the read of the mode would take a shared lock.
	tx, err := database.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
	if err != nil {
		return fmt.Errorf("begin a transaction for lock %q: %w", lock, err)
	}
	defer tx.Rollback() //nolint:errcheck // It fails after the commit.
	if err := checkClaims(ctx, tx, map[string]fence.Claim{lock: claim}, true); err != nil {
		return err
	}
	if err := tx.Commit(); err != nil {
		return fmt.Errorf("commit the high-water mark %d of lock %q: %w", claim.Token, lock, err)
	}
	return nil
}

// checkClaims locks the mode and the slot of every lock, and only then raises their marks. That step can take the
// transaction's snapshot, which must follow every wait for a conflicting transaction.
func checkClaims(ctx context.Context, tx *sql.Tx, claimsByLock map[string]fence.Claim, mayTakeSnapshot bool) (err error) {
	locks := slices.Sorted(maps.Keys(claimsByLock))
	modes, slots := make([]markRow, len(locks)), make([]markRow, len(locks))
	for index, lock := range locks {
		if modes[index], slots[index], err = lockMarks(lockRows{ctx, tx, lock}, claimsByLock[lock], mayTakeSnapshot); err != nil {
			return err
		}
	}
	for index, lock := range locks {
		if err := raiseMarks(lockRows{ctx, tx, lock}, claimsByLock[lock], modes[index], slots[index]); err != nil {
			return err
		}
	}
	return nil
}

// lockMarks waits for the transactions that conflict with claim. Only locking reads can
// reject a claim, because a plain one returns the transaction's snapshot.
func lockMarks(rows lockRows, claim fence.Claim, mayTakeSnapshot bool) (mode, slot markRow, err error) {
	if err := claim.Validate(rows.lock); err != nil {
		return mode, slot, err
	}
	if len(rows.lock) > maxLockLength {
		return mode, slot, fmt.Errorf("%w: the length of lock (%d) must be at most %d bytes", fence.ErrInvalidArgument, len(rows.lock), maxLockLength)
	}
	if mode, err = lockMode(rows, claim, mayTakeSnapshot); err == nil && claim.Permits > 0 {
		slot, err = rows.lockRow(claim.Slot, exclusiveLock)
	}
	return mode, slot, err
}

// raiseMarks takes the results of lockMarks.
func raiseMarks(rows lockRows, claim fence.Claim, mode, slot markRow) error {
	marks := fence.Marks{Newest: fence.Claim{Token: mode.token}}
	if mode.permits != exclusiveMode {
		newestToken, err := readNewestToken(rows, claim, mode, slot)
		if err != nil {
			return err
		}
		marks = fence.Marks{
			Newest: fence.Claim{Token: newestToken, Shared: mode.permits == 0, Permits: mode.permits},
			Floor:  mode.token,
			Slots:  map[int]fence.SlotMark{claim.Slot: {Token: slot.token}},
		}
	}
	isNewest := claim.Token > marks.Newest.Token
	if err := marks.Raise(rows.lock, claim); err != nil {
		return err
	}

	changed := map[int]markRow{}
	raisedMode := markRow{token: marks.Floor, permits: claim.Permits}
	if claim.IsExclusive() {
		raisedMode = markRow{token: claim.Token, permits: exclusiveMode}
	} else if isNewest || raisedMode != mode {
		changed[newestSlot] = markRow{token: claim.Token}
	}
	if raisedMode != mode {
		changed[modeSlot] = raisedMode
	}
	// A slot's row outlasts a change of mode. The floor then covers its token.
	if claim.Permits > 0 && slot.token != claim.Token {
		changed[claim.Slot] = markRow{token: claim.Token}
	}
	return rows.writeRows(changed)
}

// lockMode takes a shared lock if claim is a reader or a permit of the current mode, and otherwise an exclusive one.
func lockMode(rows lockRows, claim fence.Claim, mayTakeSnapshot bool) (mode markRow, err error) {
	if claim.IsExclusive() {
		return rows.lockRow(modeSlot, exclusiveLock)
	}
	// Two grants that both start a mode would deadlock if each held the shared lock first.
	if mayTakeSnapshot {
		if mode, err = rows.readSnapshot(modeSlot, ""); err != nil {
			return mode, err
		}
	}
	if !mayTakeSnapshot || mode.permits == claim.Permits {
		if mode, err = rows.lockRow(modeSlot, sharedLock); err != nil || mode.permits == claim.Permits {
			return mode, err
		}
	}
	// A stale holder must not queue behind, or deadlock with, the valid ones.
	if err := fence.CompareToken(rows.lock, claim.Token, mode.token); err != nil {
		return mode, err
	}
	return rows.lockRow(modeSlot, exclusiveLock)
}

// readNewestToken returns the highest token of the current mode. If that is claim's mode and claim is
// already recorded, it locks nothing, and may return any token from claim's up.
func readNewestToken(rows lockRows, claim fence.Claim, mode, slot markRow) (int64, error) {
	if !claim.IsExclusive() && mode.permits == claim.Permits {
		known := slot
		if claim.Shared {
			var err error
			if known, err = rows.readSnapshot(newestSlot, onlyIfCommitted); err != nil {
				return 0, err
			}
		}
		if known.token >= claim.Token {
			return known.token, nil
		}
	}
	newest, err := rows.lockRow(newestSlot, exclusiveLock)
	return newest.token, err
}
