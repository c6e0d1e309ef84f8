// Package mysqlfence fences MySQL transactions. It works with any driver for database/sql, and keeps each
// lock's high-water marks in the InnoDB table meridian.meridian_fence, whatever the connection's database.
package mysqlfence

import (
	"context"
	"database/sql"
	"fmt"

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
	return useConnection(ctx, database, func(connection *sql.Conn, settings serverSettings) error {
		check, err := prepareCheck(ctx, connection, lock, claim)
		if err != nil {
			return err
		}
		var mode markRow
		if !claim.IsExclusive() {
			if mode, err = (lockRows{ctx, connection, lock}).readSnapshot(modeSlot, ""); err != nil {
				return err
			}
		}
		tx, err := beginRepeatableRead(ctx, connection)
		if err != nil {
			return fmt.Errorf("begin a transaction for lock %q: %w", lock, err)
		}
		defer tx.Rollback() //nolint:errcheck // It fails after the commit.
		rows := lockRows{ctx, tx, lock}
		if mode.permits != claim.Permits {
			if mode, err = waitForModeStart(rows, claim, mode); err != nil {
				return err
			}
		}
		if err := checkClaim(rows, check, mode.permits); err != nil {
			return err
		}
		if err := settings.confirmOrigin(ctx, tx); err != nil {
			return err
		}
		if err := tx.Commit(); err != nil {
			return fmt.Errorf("commit the high-water mark %d of lock %q: %w", claim.Token, lock, err)
		}
		return nil
	})
}

// beginRepeatableRead starts a transaction whose plain reads take no lock, as they would under SERIALIZABLE.
func beginRepeatableRead(ctx context.Context, connection *sql.Conn) (*sql.Tx, error) {
	if _, err := connection.ExecContext(ctx, endTransaction); err != nil {
		return nil, err
	}
	return connection.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
}

// waitForModeStart lets one grant at a time start a mode, and returns the mode after that wait. Without it, grants
// that enter together would all request the exclusive lock, behind the first one's fenced transaction.
func waitForModeStart(rows lockRows, claim fence.Claim, previousMode markRow) (markRow, error) {
	if err := fence.CompareToken(rows.lock, claim.Token, previousMode.token); err != nil {
		return markRow{}, err
	}
	if _, err := rows.lockRow(modeStartSlot, exclusiveLock); err != nil {
		return markRow{}, err
	}
	return rows.readSnapshot(modeSlot, "") // This first plain read takes the transaction's snapshot.
}

type claimCheck struct {
	lock  string
	claim fence.Claim
	// committedToken is, for a reader, a token that the row newestSlot has had. That row's token never decreases.
	committedToken int64
}

// prepareCheck runs before the transaction, in which a plain read would fix the snapshot, and lock its row under SERIALIZABLE.
func prepareCheck(ctx context.Context, connection *sql.Conn, lock string, claim fence.Claim) (claimCheck, error) {
	if err := claim.Validate(lock); err != nil {
		return claimCheck{}, err
	}
	if len(lock) > maxLockLength {
		return claimCheck{}, fmt.Errorf("%w: the length of lock (%d) must be at most %d bytes", fence.ErrInvalidArgument, len(lock), maxLockLength)
	}
	if !claim.Shared {
		return claimCheck{lock: lock, claim: claim}, nil
	}
	newest, err := lockRows{ctx, connection, lock}.readSnapshot(newestSlot, onlyIfCommitted)
	return claimCheck{lock, claim, newest.token}, err
}

// checkClaim waits for the transactions that conflict with the claim, and raises the marks. It uses only locking reads,
// because a plain one returns the transaction's snapshot. expectedMode is the probable column permits of the row modeSlot.
func checkClaim(rows lockRows, check claimCheck, expectedMode int) error {
	claim := check.claim
	mode, err := lockMode(rows, claim, expectedMode)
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
		newestToken, err := readNewestToken(rows, claim, mode, max(slot.token, check.committedToken))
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
func lockMode(rows lockRows, claim fence.Claim, expectedMode int) (mode markRow, err error) {
	if claim.IsExclusive() {
		return rows.lockRow(modeSlot, exclusiveLock)
	}
	// Two grants that both start a mode would deadlock if each held the shared lock first.
	if expectedMode == claim.Permits {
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
func readNewestToken(rows lockRows, claim fence.Claim, mode markRow, knownToken int64) (int64, error) {
	if !claim.IsExclusive() && mode.permits == claim.Permits && knownToken >= claim.Token {
		return knownToken, nil
	}
	newest, err := rows.lockRow(newestSlot, exclusiveLock)
	return newest.token, err
}
