package mysqlfence

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
)

const (
	tableName = "meridian.meridian_fence"
	// maxLockLength is the size of the column lock_name. It exceeds the length of every lock's path.
	maxLockLength = 1024
)

// These statements create the table of marks. A migration can run them instead of CreateTable.
// The name is binary, because a collation would equate names that are different locks.
const (
	CreateDatabaseStatement = "CREATE DATABASE IF NOT EXISTS meridian"
	CreateTableStatement    = `CREATE TABLE IF NOT EXISTS meridian.meridian_fence (
	lock_name VARBINARY(1024) NOT NULL,
	slot INT NOT NULL,
	token BIGINT NOT NULL DEFAULT 0,
	permits INT NOT NULL DEFAULT -1,
	PRIMARY KEY (lock_name, slot)
) ENGINE = InnoDB ROW_FORMAT = DYNAMIC`
	// SetUpTableStatement records the server and the table, unless that record exists. Every call compares them with its own.
	// It fails with binlog_format = STATEMENT, in which a replica would record itself: by the text, or by the NULL without a strict sql_mode.
	SetUpTableStatement = "INSERT INTO meridian.meridian_fence (lock_name, slot, token, permits) VALUES ('', -1, " +
		"IF(@@binlog_format = 'STATEMENT', 'binlog_format (STATEMENT) must be ROW or MIXED; or call CreateTable', " + selectOrigin + "), " +
		"IF(@@binlog_format = 'STATEMENT', NULL, -1)) ON DUPLICATE KEY UPDATE token = token"
)

const selectLayout = `SELECT COALESCE(MIN(ENGINE), 'none'),
	GROUP_CONCAT(COLUMN_NAME, ' ', DATA_TYPE, IF(COLUMN_KEY = 'PRI', ' key', '') ORDER BY ORDINAL_POSITION SEPARATOR ', ')
FROM information_schema.TABLES JOIN information_schema.COLUMNS USING (TABLE_SCHEMA, TABLE_NAME)
WHERE TABLE_SCHEMA = 'meridian' AND TABLE_NAME = 'meridian_fence' GROUP BY TABLE_NAME`

const expectedEngine, expectedColumns = "InnoDB", "lock_name varbinary key, slot int key, token bigint, permits int"

// CreateTable creates and sets up the table of marks unless that is done, and fails if it cannot fence: without
// InnoDB, it would have neither row locks nor rollback. If the table exists, the call needs no privilege beyond a holder's.
// Like every call, it also fails if the server can lose marks.
func CreateTable(ctx context.Context, database *sql.DB) error {
	err := checkLayout(ctx, database)
	if errors.Is(err, sql.ErrNoRows) {
		if err := executeStatements(ctx, database, CreateDatabaseStatement, CreateTableStatement); err != nil {
			return fmt.Errorf("create table %s: %w", tableName, err)
		}
		err = checkLayout(ctx, database)
	}
	if err != nil {
		return err
	}
	if err := setUpTable(ctx, database); err != nil {
		return fmt.Errorf("set up table %s: %w", tableName, err)
	}
	return useConnection(ctx, database, func(connection *sql.Conn, _ serverSettings) error {
		return executeStatements(ctx, connection, endTransaction)
	})
}

// setUpTable writes nothing to a table that is set up.
func setUpTable(ctx context.Context, database *sql.DB) error {
	connection, err := database.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	tx, err := beginRepeatableRead(ctx, connection)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // It fails after the commit.
	if err := tx.QueryRowContext(ctx, selectSetUpOrigin).Scan(new(int64)); !errors.Is(err, sql.ErrNoRows) {
		return err
	}
	var origin int64
	if err := tx.QueryRowContext(ctx, "SELECT "+selectOrigin).Scan(&origin); err != nil {
		return err
	}
	// A replica gets the same literal in every binlog_format.
	insert := fmt.Sprintf("INSERT IGNORE INTO %s (lock_name, slot, token) VALUES (X'', -1, %d)", tableName, origin)
	if err := executeStatements(ctx, tx, insert); err != nil {
		return err
	}
	return tx.Commit()
}

func checkLayout(ctx context.Context, database *sql.DB) error {
	// With autocommit = 0, a query outside a transaction would leave one open in the pool.
	tx, err := database.BeginTx(ctx, nil)
	if err != nil {
		return fmt.Errorf("inspect table %s: %w", tableName, err)
	}
	defer tx.Rollback() //nolint:errcheck // The transaction only reads.
	var engine, columns string
	if err := tx.QueryRowContext(ctx, selectLayout).Scan(&engine, &columns); err != nil {
		return fmt.Errorf("inspect table %s: %w", tableName, err)
	}
	if engine != expectedEngine || columns != expectedColumns {
		return fmt.Errorf("table %s has the engine %s and the columns (%s), but needs %s and (%s)",
			tableName, engine, columns, expectedEngine, expectedColumns)
	}
	return nil
}
