// Package mysqlfence fences MySQL transactions. It works with any driver for database/sql, and keeps each
// lock's high-water marks in the InnoDB table meridian.meridian_fence, whatever the connection's database.
package mysqlfence

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/cinderholt/meridian/fence"
)

// Check fences tx for an exclusive grant. Call it first in the transaction, before any read or savepoint.
// It waits for other fenced transactions on lock, raises the mark to token, and blocks other holders until
// tx ends. If token is below the mark, it returns fence.ErrStaleToken.
//
// On any error it rolls back tx, so a caller that ignores the error can neither write nor commit.
func Check(ctx context.Context, tx *sql.Tx, lock string, token int64) error {
	return CheckClaim(ctx, tx, lock, fence.Claim{Token: token})
}

// CheckClaim is Check for a grant of any mode. It waits for and blocks only the transactions of conflicting
// grants, provided that AdvanceClaim has committed claim. Otherwise tx also blocks the first check of every
// other grant of lock, and can fail with a deadlock.
func CheckClaim(ctx context.Context, tx *sql.Tx, lock string, claim fence.Claim) error {
	err := raiseMarks(lockRows{ctx, tx, lock}, claim, false)
	if err != nil {
		_ = tx.Rollback() // tx is done even after an error.
	}
	return err
}

// Advance commits Check in a transaction of its own. Once it has returned nil, no fenced transaction with a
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
	if err := raiseMarks(lockRows{ctx, tx, lock}, claim, true); err != nil {
		return err
	}
	if err := tx.Commit(); err != nil {
		return fmt.Errorf("commit the high-water mark %d of lock %q: %w", claim.Token, lock, err)
	}
	return nil
}

// raiseMarks locks the rows that claim depends on, in the order mode, slot, newest. Only locking reads can
// reject a claim, because a plain one returns the transaction's snapshot.
func raiseMarks(rows lockRows, claim fence.Claim, mayTakeSnapshot bool) error {
	if err := claim.Validate(rows.lock); err != nil {
		return err
	}
	if len(rows.lock) > maxLockLength {
		return fmt.Errorf("%w: the length of lock (%d) must be at most %d bytes", fence.ErrInvalidArgument, len(rows.lock), maxLockLength)
	}
	mode, err := lockMode(rows, claim, mayTakeSnapshot)
	if err != nil {
		return err
	}
	var slot markRow
	if claim.Permits > 0 {
		if slot, err = rows.lockRow(claim.Slot, exclusiveLock); err != nil {
			return err
		}
	}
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
		if mode, err = rows.readSnapshot(modeSlot); err != nil {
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
			if known, err = rows.readSnapshot(newestSlot); err != nil {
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
