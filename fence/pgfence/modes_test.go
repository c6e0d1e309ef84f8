package pgfence_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

// modeFixture has a connection for each of two holders. Exclusive ones run the statement of version 0.6.0.
type modeFixture struct {
	fixture
	first, second, observer *pgx.Conn
}

func startModeFixture(t *testing.T) modeFixture {
	t.Parallel()
	f := fixture{T: t, url: postgrestest.StartForTest(t).URL}
	require.NoError(t, pgfence.CreateTable(t.Context(), f.openConnection()))
	return modeFixture{f, f.openConnection(), f.openConnection(), f.openConnection()}
}

func (f modeFixture) checkClaim(tx pgx.Tx, lock string, claim fence.Claim) error {
	if !claim.IsExclusive() {
		return pgfence.CheckClaim(f.Context(), tx, lock, claim)
	}
	statement, err := os.ReadFile("testdata/v0.6.0_raise_mark.sql")
	if err != nil {
		return err
	}
	var mark int64
	if err := tx.QueryRow(f.Context(), fmt.Sprintf(string(statement), "meridian.meridian_fence"), lock, claim.Token).Scan(&mark, nil); err != nil {
		return err
	}
	return fence.CompareToken(lock, claim.Token, mark)
}

func (f modeFixture) commitClaim(connection *pgx.Conn, lock string, claim fence.Claim) error {
	return pgx.BeginTxFunc(f.Context(), connection, f.options, func(tx pgx.Tx) error { return f.checkClaim(tx, lock, claim) })
}

func (f modeFixture) beginChecked(connection *pgx.Conn, lock string, claim fence.Claim) pgx.Tx {
	tx, err := connection.Begin(f.Context())
	require.NoError(f, err)
	require.NoError(f, f.checkClaim(tx, lock, claim))
	return tx
}

// startSecond commits claim on the second connection, and returns once that is finished or blocked.
func (f modeFixture) startSecond(lock string, claim fence.Claim) (result chan error, isBlocked bool) {
	result, processID := make(chan error, 1), f.second.PgConn().PID()
	go func() { result <- f.commitClaim(f.second, lock, claim) }()
	polltest.WaitUntil(f.T, time.Minute, func() bool {
		err := f.observer.QueryRow(f.Context(), "SELECT cardinality(pg_blocking_pids($1)) > 0", processID).Scan(&isBlocked)
		return err == nil && isBlocked || len(result) > 0
	})
	return result, isBlocked
}

func isSerializationFailure(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == "40001"
}

func TestStatementsFollowTheRuleInEveryMode(t *testing.T) {
	f := startModeFixture(t)
	_, err := f.first.Exec(t.Context(), "SET synchronous_commit = off")
	require.NoError(t, err)
	runOperation := func(lock string, claim fence.Claim) error { return f.commitClaim(f.first, lock, claim) }
	fencetest.CheckAllOrders(t, 3, runOperation)
	fencetest.CheckHistories(t, 40, runOperation)
	for _, claim := range fencetest.InvalidClaims {
		require.ErrorIs(t, pgfence.AdvanceClaim(t.Context(), f.first, "lock", claim), fence.ErrInvalidArgument, claim)
	}
}

func TestOnlyConflictingTransactionsWait(t *testing.T) {
	f := startModeFixture(t)
	for index, pair := range fencetest.ListPairs() {
		for _, isolation := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead} {
			f.options.IsoLevel = isolation
			lock := fmt.Sprint(index, isolation)
			require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, lock, pair.Earlier))
			tx := f.beginChecked(f.first, lock, pair.Earlier)
			result, isBlocked := f.startSecond(lock, pair.Later)
			require.Equal(t, pair.IsConflict, isBlocked, pair)
			require.NoError(t, tx.Commit(t.Context()))
			// The successor's snapshot lacks what a writer or a permit has written.
			if err := <-result; isolation == pgx.RepeatableRead && pair.IsConflict && !pair.Earlier.Shared {
				require.True(t, isSerializationFailure(err), "%+v: %v", pair, err)
			} else {
				require.NoError(t, err, pair)
			}
		}
	}
}

func TestStaleClaimFailsBehindItsSuccessorsTransaction(t *testing.T) {
	f := startModeFixture(t)
	for index, pair := range fencetest.ListPairs() {
		for _, isolation := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead} {
			f.options.IsoLevel = isolation
			lock := fmt.Sprint(index, isolation)
			require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, lock, pair.Earlier))
			tx := f.beginChecked(f.first, lock, pair.Later)
			result, isBlocked := f.startSecond(lock, pair.Earlier)
			require.Equal(t, pair.IsConflict, isBlocked, pair)
			require.NoError(t, tx.Commit(t.Context()))
			err := <-result
			require.Equal(t, pair.IsConflict, errors.Is(err, fence.ErrStaleToken) || isSerializationFailure(err), "%+v: %v", pair, err)
			require.Equal(t, pair.IsConflict, err != nil, "%+v: %v", pair, err)
		}
	}
}

func TestOverlappingStaleReadersDoNotDelayAWriter(t *testing.T) {
	f := startModeFixture(t)
	reader := fence.Claim{Token: 1, Shared: true}
	require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, "other", reader))
	for _, isolation := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead} {
		f.options.IsoLevel = isolation
		lock := string(isolation)
		require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, lock, reader))
		tx := f.beginChecked(f.first, lock, reader)
		result, isBlocked := f.startSecond(lock, fence.Claim{Token: 2})
		require.True(t, isBlocked)
		require.ErrorIs(t, f.commitClaim(f.observer, lock, reader), fence.ErrStaleToken)
		require.NoError(t, f.commitClaim(f.observer, "other", reader))
		require.NoError(t, tx.Commit(t.Context()))
		require.NoError(t, <-result)
	}
}

func TestSuccessorsSnapshotCannotMissANewSlot(t *testing.T) {
	f := startModeFixture(t)
	require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, "lock", fence.Claim{Token: 2, Permits: 2, Slot: 1}))
	tx := f.beginChecked(f.first, "lock", fence.Claim{Token: 1, Permits: 2})
	f.options.IsoLevel = pgx.RepeatableRead
	result, _ := f.startSecond("lock", fence.Claim{Token: 3})
	require.NoError(t, tx.Commit(t.Context()))
	require.True(t, isSerializationFailure(<-result))
}

func TestUnsafeUseOfModesIsRejected(t *testing.T) {
	f := startModeFixture(t)
	for _, claim := range []fence.Claim{{Token: 1, Shared: true}, {Token: 2, Permits: 2}} {
		require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, "lock", claim))
		for statement, expected := range map[string]string{
			"SAVEPOINT nested": "savepoint",
			"ALTER TABLE meridian.meridian_fence SET UNLOGGED":             "SET LOGGED",
			"ALTER TABLE meridian.meridian_fence DISABLE TRIGGER end_mode": "missing or disabled",
			"DROP SCHEMA meridian CASCADE":                                 "call pgfence.CreateTable",
		} {
			tx, err := f.first.Begin(t.Context())
			require.NoError(t, err)
			_, err = tx.Exec(t.Context(), statement)
			require.NoError(t, err)
			require.ErrorContains(t, pgfence.CheckClaim(t.Context(), tx, "lock", claim), expected)
		}
	}
}

func TestOwnerAddsModesToATableWithMarks(t *testing.T) {
	f := startModeFixture(t)
	_, err := f.first.Exec(t.Context(), `DROP SCHEMA meridian CASCADE; CREATE SCHEMA meridian; GRANT USAGE ON SCHEMA meridian TO PUBLIC;
		CREATE TABLE meridian.meridian_fence (lock_name text COLLATE "C" PRIMARY KEY, token bigint NOT NULL CHECK (token > 0));
		CREATE ROLE holder; GRANT SELECT, INSERT, UPDATE ON meridian.meridian_fence TO holder; SET ROLE holder`)
	require.NoError(t, err)
	require.NoError(t, pgfence.CreateTable(t.Context(), f.first))
	_, err = f.second.Exec(t.Context(), fixture{T: t}.findVerification(f.first))
	require.NoError(t, err)
	require.NoError(t, pgfence.Advance(t.Context(), f.first, "lock", 5))
	require.ErrorContains(t, pgfence.AdvanceClaim(t.Context(), f.first, "lock", fence.Claim{Token: 6, Shared: true}), "as its owner")

	f.runConcurrently(func(connection *pgx.Conn, _ int64) error { return pgfence.CreateTable(t.Context(), connection) })
	require.ErrorIs(t, pgfence.AdvanceClaim(t.Context(), f.first, "lock", fence.Claim{Token: 4, Shared: true}), fence.ErrStaleToken)
	require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, "lock", fence.Claim{Token: 6, Shared: true}))
	require.NoError(t, pgfence.Advance(t.Context(), f.first, "lock", 7))
}

// A schema migration tool may recreate the table with the database's collation, which ignores control characters.
func TestWriterWaitsForAPermitInAnyCollation(t *testing.T) {
	f := startModeFixture(t)
	_, err := f.first.Exec(t.Context(), `CREATE COLLATION linguistic (provider = icu, locale = 'en');
		ALTER TABLE meridian.meridian_fence ALTER lock_name TYPE text COLLATE linguistic`)
	require.NoError(t, err)
	permit := fence.Claim{Token: 1, Permits: 2}
	require.NoError(t, pgfence.AdvanceClaim(t.Context(), f.first, "lock", permit))
	tx := f.beginChecked(f.first, "lock", permit)
	result, isBlocked := f.startSecond("lock", fence.Claim{Token: 2})
	require.True(t, isBlocked)
	require.NoError(t, tx.Commit(t.Context()))
	require.NoError(t, <-result)
}

// After ANALYZE the planner prefers a sequential scan of a small table, whose predicate lock covers every slot.
func TestSerializablePermitsOfDifferentSlotsBothCommit(t *testing.T) {
	f := startModeFixture(t)
	permits := map[*pgx.Conn]fence.Claim{f.first: {Token: 1, Permits: 2}, f.second: {Token: 2, Permits: 2, Slot: 1}}
	for connection, permit := range permits {
		require.NoError(t, pgfence.AdvanceClaim(t.Context(), connection, "lock", permit))
	}
	_, err := f.observer.Exec(t.Context(), "ANALYZE meridian.meridian_fence")
	require.NoError(t, err)
	var transactions []pgx.Tx
	for connection, permit := range permits {
		tx, err := connection.BeginTx(t.Context(), pgx.TxOptions{IsoLevel: pgx.Serializable})
		require.NoError(t, err)
		require.NoError(t, f.checkClaim(tx, "lock", permit))
		transactions = append(transactions, tx)
	}
	for _, tx := range transactions {
		require.NoError(t, tx.Commit(t.Context()))
	}
}
