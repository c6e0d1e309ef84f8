package mysqlfence

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
)

// Besides one row for each used slot, a lock has these rows.
const (
	// modeSlot has the mode of the newest grant. Its token is that grant's if the mode is exclusive,
	// and otherwise the highest of another mode.
	modeSlot = -1
	// newestSlot has the highest token of a reader or a permit. Their later checks do not lock it.
	newestSlot = -2
	// modeStartSlot is locked by the reader or the permit whose AdvanceClaim starts a mode.
	modeStartSlot = -3
)

// exclusiveMode is the column permits of an exclusive grant. That of a shared grant is 0.
const exclusiveMode = -1

type markRow struct {
	token   int64
	permits int
}

// rowLock has the statements that create a row if it is missing and lock it, and that then read it.
// A locking read of a missing row would lock a gap, and deadlock with the first use of another lock.
type rowLock struct {
	insertFormat, selectSuffix string
}

var (
	sharedLock    = rowLock{"INSERT IGNORE INTO " + tableName + " (lock_name, slot) VALUES (X'%x', %d)", " LOCK IN SHARE MODE"}
	exclusiveLock = rowLock{"INSERT INTO " + tableName + " (lock_name, slot) VALUES (X'%x', %d) ON DUPLICATE KEY UPDATE token = token", " FOR UPDATE"}
)

// statementExecutor is a *sql.Tx, a *sql.Conn or a *sql.DB.
type statementExecutor interface {
	ExecContext(ctx context.Context, statement string, arguments ...any) (sql.Result, error)
	QueryRowContext(ctx context.Context, query string, arguments ...any) *sql.Row
}

// lockRows accesses the rows of one lock during one call. Its statements have the name as a hexadecimal
// literal, which no character set converts and which needs no prepared statement. None depends on the number
// of affected rows, which varies with a flag of the driver.
type lockRows struct {
	ctx      context.Context
	executor statementExecutor
	lock     string
}

func (r lockRows) lockRow(slot int, kind rowLock) (markRow, error) {
	if _, err := r.executor.ExecContext(r.ctx, fmt.Sprintf(kind.insertFormat, r.lock, slot)); err != nil {
		return markRow{}, fmt.Errorf("lock the high-water mark of lock %q: %w", r.lock, err)
	}
	return r.selectRow(slot, kind.selectSuffix)
}

// onlyIfCommitted hides a row from a read that could return a token which is then rolled back.
const onlyIfCommitted = " AND @@transaction_isolation <> 'READ-UNCOMMITTED'"

// readSnapshot returns the defaults of the columns if the row is missing or does not meet condition.
func (r lockRows) readSnapshot(slot int, condition string) (markRow, error) {
	row, err := r.selectRow(slot, condition)
	if errors.Is(err, sql.ErrNoRows) {
		return markRow{permits: exclusiveMode}, nil
	}
	return row, err
}

func (r lockRows) selectRow(slot int, suffix string) (row markRow, err error) {
	query := fmt.Sprintf("SELECT token, permits FROM %s WHERE lock_name = X'%x' AND slot = %d%s", tableName, r.lock, slot, suffix)
	if err := r.executor.QueryRowContext(r.ctx, query).Scan(&row.token, &row.permits); err != nil {
		return row, fmt.Errorf("read the high-water mark of lock %q: %w", r.lock, err)
	}
	return row, nil
}

func (r lockRows) writeRows(rowsBySlot map[int]markRow) error {
	for slot, row := range rowsBySlot {
		statement := fmt.Sprintf("INSERT INTO %s (lock_name, slot, token, permits) VALUES (X'%x', %d, %d, %d) "+
			"ON DUPLICATE KEY UPDATE token = %[4]d, permits = %[5]d", tableName, r.lock, slot, row.token, row.permits)
		if _, err := r.executor.ExecContext(r.ctx, statement); err != nil {
			return fmt.Errorf("raise the high-water mark of lock %q: %w", r.lock, err)
		}
	}
	return nil
}
