package pgfence_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

const connectionCount = 8

// fixture runs fenced transactions on a ledger. The lock is the test's name.
type fixture struct {
	*testing.T
	url     string
	options pgx.TxOptions
}

func (f fixture) openConnection() *pgx.Conn {
	connection, err := pgx.Connect(f.Context(), f.url)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, connection.Close(context.WithoutCancel(f.Context()))) })
	return connection
}

func (f fixture) beginTransaction() pgx.Tx {
	tx, err := f.openConnection().BeginTx(f.Context(), f.options)
	require.NoError(f, err)
	return tx
}

// insertRow numbers its row from a read, so a stale read violates the primary key.
func (f fixture) insertRow(tx pgx.Tx, token int64) error {
	_, err := tx.Exec(f.Context(), "INSERT INTO ledger SELECT $1, count(*), $2 FROM ledger WHERE lock_name = $1", f.Name(), token)
	return err
}

func (f fixture) insertFencedRow(tx pgx.Tx, token int64) error {
	if err := pgfence.Check(f.Context(), tx, f.Name(), token); err != nil {
		return err
	}
	return f.insertRow(tx, token)
}

// commitRow retries serialization failures.
func (f fixture) commitRow(connection *pgx.Conn, token int64) error {
	for {
		err := pgx.BeginTxFunc(f.Context(), connection, f.options, func(tx pgx.Tx) error { return f.insertFencedRow(tx, token) })
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != "40001" {
			return err
		}
	}
}

func (f fixture) readTokens() (tokens []int64) {
	const query = "SELECT array_agg(token ORDER BY row_index) FROM ledger WHERE lock_name = $1"
	require.NoError(f, f.openConnection().QueryRow(f.Context(), query, f.Name()).Scan(&tokens))
	return tokens
}

// startBlockedCommit returns once the transaction is waiting for a row lock.
func (f fixture) startBlockedCommit(token int64) <-chan error {
	connection, observer := f.openConnection(), f.openConnection()
	processID := connection.PgConn().PID()
	result := make(chan error, 1)
	go func() { result <- f.commitRow(connection, token) }()
	require.Eventually(f, func() (isBlocked bool) {
		err := observer.QueryRow(f.Context(), "SELECT cardinality(pg_blocking_pids($1)) > 0", processID).Scan(&isBlocked)
		return err == nil && isBlocked
	}, time.Minute, 5*time.Millisecond)
	return result
}

func (f fixture) runConcurrently(action func(connection *pgx.Conn, token int64) error) {
	results := make([]error, connectionCount)
	start := make(chan struct{})
	var workers sync.WaitGroup
	for i := range results {
		connection := f.openConnection()
		workers.Go(func() { <-start; results[i] = action(connection, int64(i+1)) })
	}
	close(start)
	workers.Wait()
	require.NoError(f, errors.Join(results...))
}

func TestFencing(t *testing.T) {
	setup := fixture{T: t, url: postgrestest.StartForTest(t).URL}
	require.ErrorContains(t, pgfence.Advance(t.Context(), setup.openConnection(), "a", 1), "the table of marks is missing; call pgfence.CreateTable")
	setup.runConcurrently(func(connection *pgx.Conn, _ int64) error { return pgfence.CreateTable(t.Context(), connection) })
	_, err := setup.openConnection().Exec(t.Context(),
		"CREATE TABLE ledger (lock_name text, row_index bigint, token bigint, PRIMARY KEY (lock_name, row_index))")
	require.NoError(t, err)

	for _, level := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead, pgx.Serializable} {
		for name, test := range map[string]func(fixture){
			"stale holder cannot commit":        testStaleHolderCannotCommit,
			"successor reads in-flight write":   testSuccessorReadsInFlightWrite,
			"stale holder waits for first use":  testStaleHolderWaitsForFirstUse,
			"rollback restores the mark":        testRollbackRestoresMark,
			"concurrent holders write in order": testConcurrentHoldersWriteInOrder,
			"savepoint is rejected":             testSavepointIsRejected,
			"failure in a savepoint is final":   testFailureInSavepointAbortsTransaction,
			"open transaction is not committed": testOpenTransactionIsNotCommitted,
			"arguments":                         testArguments,
		} {
			t.Run(string(level)+"/"+name, func(t *testing.T) { test(fixture{t, setup.url, pgx.TxOptions{IsoLevel: level}}) })
		}
	}
}

func testStaleHolderCannotCommit(f fixture) {
	connection := f.openConnection()
	require.NoError(f, f.commitRow(connection, 1))
	require.NoError(f, pgfence.Advance(f.Context(), connection, f.Name(), 2))

	tx := f.beginTransaction()
	require.NoError(f, f.insertRow(tx, 1))
	require.ErrorIs(f, pgfence.Check(f.Context(), tx, f.Name(), 1), fence.ErrStaleToken)
	require.Error(f, tx.Commit(f.Context()))
	require.Equal(f, []int64{1}, f.readTokens())
}

func testSuccessorReadsInFlightWrite(f fixture) {
	require.NoError(f, f.commitRow(f.openConnection(), 1))
	predecessor := f.beginTransaction()
	require.NoError(f, f.insertFencedRow(predecessor, 1))
	successorResult := f.startBlockedCommit(2)
	require.NoError(f, predecessor.Commit(f.Context()))
	require.NoError(f, <-successorResult)
	require.Equal(f, []int64{1, 1, 2}, f.readTokens())
}

func testStaleHolderWaitsForFirstUse(f fixture) {
	successor := f.beginTransaction()
	require.NoError(f, f.insertFencedRow(successor, 2))
	staleResult := f.startBlockedCommit(1)
	require.NoError(f, successor.Commit(f.Context()))
	require.ErrorIs(f, <-staleResult, fence.ErrStaleToken)
	require.Equal(f, []int64{2}, f.readTokens())
}

func testRollbackRestoresMark(f fixture) {
	tx := f.beginTransaction()
	require.NoError(f, f.insertFencedRow(tx, 2))
	require.NoError(f, tx.Rollback(f.Context()))
	require.NoError(f, f.commitRow(f.openConnection(), 1))
}

func testConcurrentHoldersWriteInOrder(f fixture) {
	f.runConcurrently(func(connection *pgx.Conn, token int64) error {
		for range 5 {
			if err := f.commitRow(connection, token); err != nil && !errors.Is(err, fence.ErrStaleToken) {
				return err
			}
		}
		return nil
	})
	tokens := f.readTokens()
	require.True(f, slices.IsSorted(tokens), "committed tokens: %v", tokens)
	require.Contains(f, tokens, int64(connectionCount))
}

// A rollback to the savepoint would leave the rest of the transaction unfenced.
func testSavepointIsRejected(f fixture) {
	require.NoError(f, f.commitRow(f.openConnection(), 1))
	for _, lock := range []string{f.Name(), f.Name() + "/new"} {
		savepoint, err := f.beginTransaction().Begin(f.Context())
		require.NoError(f, err)
		require.ErrorIs(f, pgfence.Check(f.Context(), savepoint, lock, 1), fence.ErrInvalidArgument)
	}
}

func testFailureInSavepointAbortsTransaction(f fixture) {
	canceled, cancel := context.WithCancel(f.Context())
	cancel()
	for _, ctx := range []context.Context{f.Context(), canceled} {
		tx := f.beginTransaction()
		require.Error(f, pgx.BeginFunc(f.Context(), tx, func(outer pgx.Tx) error {
			return pgx.BeginFunc(f.Context(), outer, func(inner pgx.Tx) error { return pgfence.Check(ctx, inner, f.Name(), 1) })
		}))
		require.Error(f, f.insertRow(tx, 1))
		require.Error(f, tx.Commit(f.Context()))
		require.Empty(f, f.readTokens())
	}
}

func testOpenTransactionIsNotCommitted(f fixture) {
	tx := f.beginTransaction()
	require.NoError(f, f.insertFencedRow(tx, 1))
	require.ErrorIs(f, pgfence.Advance(f.Context(), tx.Conn(), "other", 1), fence.ErrInvalidArgument)
	require.ErrorIs(f, pgfence.CreateTable(f.Context(), tx.Conn()), fence.ErrInvalidArgument)
	require.NoError(f, f.insertRow(tx, 1))
	require.Error(f, pgfence.Advance(f.Context(), struct{ pgfence.Database }{tx.Conn()}, "other", 1))
	require.Empty(f, f.readTokens())
}

func testArguments(f fixture) {
	connection, lock := f.openConnection(), f.Name()+`'; "価格" --`
	require.ErrorIs(f, pgfence.Advance(f.Context(), connection, "", 1), fence.ErrInvalidArgument)
	require.ErrorIs(f, pgfence.Advance(f.Context(), connection, lock, 0), fence.ErrInvalidArgument)
	require.NoError(f, pgfence.Advance(f.Context(), connection, lock, math.MaxInt64))
	require.ErrorIs(f, pgfence.Advance(f.Context(), connection, lock, math.MaxInt64-1), fence.ErrStaleToken)
	require.NoError(f, pgfence.Advance(f.Context(), connection, f.Name(), 1))
}
