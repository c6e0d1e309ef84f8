package mysqlfence

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
)

// defaultIdleTimeoutSeconds is the default session TTL. The user variable @meridian_idle_timeout replaces it.
const defaultIdleTimeoutSeconds = 10

// serverRow selects the row whose token identifies the server and the table in which the marks were written. No lock has an empty name.
const serverRow = "lock_name = X'' AND slot = 0"

// setUpRow selects the row that SetUpTableStatement writes. Its token is the origin at that time.
const setUpRow = "lock_name = X'' AND slot = -1"

// selectOrigin is a 60-bit hash of the server and the table, which the restore of a dump creates again.
// MariaDB has no server_uuid, and runs only the second comment.
const selectOrigin = "CAST(CONV(LEFT(SHA2(CONCAT_WS(' ', /*!50700 @@server_uuid, */ /*M! @@server_id, */ " +
	"(SELECT UNIX_TIMESTAMP(CREATE_TIME) FROM information_schema.TABLES " +
	"WHERE TABLE_SCHEMA = 'meridian' AND TABLE_NAME = 'meridian_fence')), 256), 15), 16, 10) AS SIGNED)"

const selectSetUpOrigin = "SELECT token FROM " + tableName + " WHERE " + setUpRow

const selectSettings = "SELECT @@innodb_flush_log_at_trx_commit, IF(@@log_bin, @@sync_binlog, 1), " + selectOrigin + ", " +
	"(SELECT token FROM " + tableName + " WHERE " + serverRow + "), " +
	"@meridian_allow_mark_loss <=> 1, @meridian_idle_timeout, @@wait_timeout, @@net_write_timeout"

const crashRemedy = "or a crash loses marks; if the server has crashed with that setting, first stop all former holders"

var errNoOrigin = errors.New("the record of the marks' server was deleted during the call")

// endTransaction ends the transaction that any statement leaves open with autocommit = 0, and COMMIT with completion_type = CHAIN.
const endTransaction = "COMMIT AND NO CHAIN NO RELEASE"

// useConnection calls work with a connection to a server that keeps marks. Meanwhile the server ends that
// connection, and so its transaction, if the holder pauses between statements or while it receives a result.
func useConnection(ctx context.Context, database *sql.DB, work func(*sql.Conn, serverSettings) error) error {
	connection, err := database.Conn(ctx)
	if err != nil {
		return fmt.Errorf("connect to the database: %w", err)
	}
	defer connection.Close()
	settings, err := checkServer(ctx, connection)
	if errors.Is(err, errNoOrigin) {
		// The insertion keeps an existing record, which may be another server's.
		if err = recordServer(ctx, connection); err == nil {
			settings, err = checkServer(ctx, connection)
		}
	}
	if err != nil {
		_, _ = connection.ExecContext(ctx, endTransaction) // Its snapshot would hide the remedy.
		return err
	}
	defer func() {
		if setTimeouts(ctx, connection, settings.waitTimeout, settings.writeTimeout) != nil {
			discardConnection(connection)
		}
	}()
	idleTimeout := int64(defaultIdleTimeoutSeconds)
	if settings.idleTimeout.Valid {
		idleTimeout = settings.idleTimeout.V
	}
	if idleTimeout < 1 {
		return fmt.Errorf("@meridian_idle_timeout (%d) must be a positive number of seconds", idleTimeout)
	}
	if err := setTimeouts(ctx, connection, min(settings.waitTimeout, idleTimeout), min(settings.writeTimeout, idleTimeout)); err != nil {
		return fmt.Errorf("set the timeouts of a fenced transaction: %w", err)
	}
	return work(connection, settings)
}

func setTimeouts(ctx context.Context, connection *sql.Conn, waitTimeout, writeTimeout int64) error {
	_, err := connection.ExecContext(ctx, fmt.Sprintf("SET SESSION wait_timeout = %d, SESSION net_write_timeout = %d", waitTimeout, writeTimeout))
	return err
}

func discardConnection(connection *sql.Conn) {
	_ = connection.Raw(func(any) error { return driver.ErrBadConn })
}

type serverSettings struct {
	flushMode, binlogSyncInterval int64
	origin                        int64
	recordedServer                sql.Null[int64]
	allowsMarkLoss                bool
	idleTimeout                   sql.Null[int64]
	waitTimeout, writeTimeout     int64
}

// checkServer fails if a crash would lose marks, or if a failover or a restore may have. A holder lacks
// the privileges to see replicas, so it compares the server with the one that the table records.
func checkServer(ctx context.Context, connection *sql.Conn) (s serverSettings, err error) {
	if err := connection.QueryRowContext(ctx, selectSettings).Scan(&s.flushMode, &s.binlogSyncInterval, &s.origin,
		&s.recordedServer, &s.allowsMarkLoss, &s.idleTimeout, &s.waitTimeout, &s.writeTimeout); err != nil {
		return s, fmt.Errorf("read the server's settings: %w", err)
	}
	switch {
	case s.allowsMarkLoss:
		return s, nil
	case s.flushMode != 1:
		err = fmt.Errorf("innodb_flush_log_at_trx_commit (%d) must be 1, "+crashRemedy, s.flushMode)
	case s.binlogSyncInterval != 1:
		err = fmt.Errorf("sync_binlog (%d) must be 1, "+crashRemedy, s.binlogSyncInterval)
	case !s.recordedServer.Valid:
		return s, errNoOrigin
	case s.recordedServer.V != s.origin:
		err = fmt.Errorf("the marks are from another server_uuid or table, and a failover or a restore may have lost some; "+
			"stop all former holders, and then run UPDATE %s SET token = %d WHERE lock_name = ''", tableName, s.origin)
	default:
		return s, nil
	}
	return s, fmt.Errorf("%w. To accept stale writes instead, set @meridian_allow_mark_loss = 1", err)
}

// confirmOrigin fails if the table was replaced after checkServer. It is the last read of tx, which has kept the table from
// being replaced since its first statement. An earlier one would fix the snapshot.
func (s serverSettings) confirmOrigin(ctx context.Context, tx *sql.Tx) error {
	if s.allowsMarkLoss {
		return nil
	}
	var origin int64
	if err := tx.QueryRowContext(ctx, "SELECT "+selectOrigin).Scan(&origin); err != nil {
		return fmt.Errorf("read the origin of the marks: %w", err)
	}
	if origin != s.origin {
		return errors.New("the table of marks was replaced during the call, and a restore may have lost some")
	}
	return nil
}

// recordServer copies the origin from setUpRow, and keeps an existing record. It never records the present server, which may
// be a replica that was promoted before it had received any mark.
func recordServer(ctx context.Context, connection *sql.Conn) error {
	var origin int64
	err := connection.QueryRowContext(ctx, selectSetUpOrigin).Scan(&origin)
	if errors.Is(err, sql.ErrNoRows) {
		return errors.New("the table of marks is not set up, so it is new, is from version 0.7.0 or is being restored; " +
			"if it may lack marks, stop all former holders; then call CreateTable or run " + SetUpTableStatement)
	} else if err != nil {
		return fmt.Errorf("inspect table %s: %w", tableName, err)
	}
	insert := fmt.Sprintf("INSERT IGNORE INTO %s (lock_name, slot, token) VALUES (X'', 0, %d)", tableName, origin)
	if err := executeStatements(ctx, connection, insert, endTransaction); err != nil {
		return fmt.Errorf("record the server of the marks: %w", err)
	}
	return nil
}
