package mysqlfence_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/mysqlfence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
	"github.com/cinderholt/meridian/internal/testutil/mysqltest"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

const realToken = 1799544679595577842

type fixture struct {
	*testing.T
	dataSourceName string
	database       *sql.DB
}

// TestMySQLFence shares one server, which takes seconds to start.
func TestMySQLFence(t *testing.T) {
	dataSourceName := mysqltest.StartForTest(t)
	for name, test := range map[string]func(fixture){
		"FollowsTheRuleInEveryMode":                 checkRule,
		"BlocksOnlyConflictingClaims":               checkBlocking,
		"GrantsThatStartAModeTogetherDoNotDeadlock": checkConcurrentArrivals,
		"OldSnapshotAdmitsNoStaleHolder":            checkOldSnapshot,
		"SuccessorReadsTheCommitThatItAwaited":      checkSnapshotAfterWait,
		"FailedWorkCommitsNothing":                  checkRollback,
		"NoStatementEndsTheFence":                   checkImplicitCommit,
		"NothingCommitsAfterADeadlock":              checkDeadlock,
		"EachOfSeveralLocksIsChecked":               checkSeveralLocks,
		"UncommittedMarkIsNotTrusted":               checkUncommittedRead,
		"SnapshotFollowsTheWaitForEveryLock":        checkSnapshotAfterSeveralLocks,
		"NamesAreExactUnderEveryConnectionSetting":  checkNames,
		"ServerThatLosesMarksIsRejected":            checkMarkLoss,
		"RestoredTableIsRejected":                   checkRestoredTable,
		"RestoreDuringACallIsRejected":              checkRestoreDuringACall,
		"ConcurrentOriginIsCompared":                checkConcurrentOrigin,
		"CopyFromBeforeTheFirstCallIsRejected":      checkCopyBeforeTheFirstCall,
		"TableOfAnEarlierVersionNeedsItsSetUp":      checkTableWithoutOrigin,
		"EmptyTableIsRejectedUntilItIsSetUp":        checkEmptyTable,
		"StatementLogLetsNoReplicaSetUpItsTable":    checkStatementLog,
		"ReadersThatEnterTogetherOverlap":           checkReadersEnterTogether,
		"ModeStartBesideACheckDoesNotDeadlock":      checkModeStartBesideACheck,
		"SerializableReadersOverlap":                checkSerializableReaders,
		"OpenTransactionOfThePoolFailsNoCall":       checkOpenTransaction,
		"PausedHolderIsDisconnected":                checkPausedHolder,
		"TableMustBeTransactionalAndNeedsFewRights": checkTable,
	} {
		t.Run(name, func(t *testing.T) {
			f := fixture{t, dataSourceName, mysqltest.Open(t, dataSourceName)}
			f.execute("DROP DATABASE IF EXISTS meridian", "CREATE TABLE IF NOT EXISTS entries (value INT)", "DELETE FROM entries")
			require.NoError(t, mysqlfence.CreateTable(t.Context(), f.database))
			test(f)
		})
	}
}

func (f fixture) execute(statements ...string) {
	for _, statement := range statements {
		_, err := f.database.ExecContext(f.Context(), statement)
		require.NoError(f, err)
	}
}

func (f fixture) advanceClaim(lock string, claim fence.Claim) error {
	return mysqlfence.AdvanceClaim(f.Context(), f.database, lock, claim)
}

func (f fixture) runWithClaim(lock string, claim fence.Claim, work func(*sql.Tx) error) error {
	return mysqlfence.RunWithClaims(f.Context(), f.database, map[string]fence.Claim{lock: claim}, work)
}

func (f fixture) commitCheck(lock string, claim fence.Claim) error {
	return f.runWithClaim(lock, claim, func(*sql.Tx) error { return nil })
}

type rowReader interface {
	QueryRowContext(ctx context.Context, query string, arguments ...any) *sql.Row
}

func (f fixture) countEntries(reader rowReader) (count int) {
	require.NoError(f, reader.QueryRowContext(f.Context(), "SELECT COUNT(*) FROM entries").Scan(&count))
	return count
}

// startCall returns once call has returned or waits for a row lock.
func (f fixture) startCall(call func() error) (result chan error, isWaiting bool) {
	result = make(chan error, 1)
	go func() { result <- call() }()
	polltest.WaitUntil(f, time.Minute, func() bool { return f.countLockWaits() > 0 || len(result) > 0 })
	return result, len(result) == 0
}

func (f fixture) countLockWaits() (waitCount int) {
	var name string
	require.NoError(f, f.database.QueryRowContext(f.Context(), "SHOW GLOBAL STATUS LIKE 'Innodb_row_lock_current_waits'").Scan(&name, &waitCount))
	return waitCount
}

func checkRule(f fixture) {
	fencetest.CheckAllOrders(f.T, 3, f.advanceClaim)
	fencetest.CheckHistories(f.T, 16, f.advanceClaim)
	fencetest.CheckHistories(f.T, 16, func(lock string, claim fence.Claim) error { return f.commitCheck("check/"+lock, claim) })
	for _, claim := range fencetest.InvalidClaims {
		require.ErrorIs(f, f.advanceClaim("lock", claim), fence.ErrInvalidArgument, claim)
	}
}

func checkBlocking(f fixture) {
	for index, pair := range fencetest.ListPairs() {
		prefix := fmt.Sprintf("pair/%d/", index)
		lock := prefix + "b"
		require.NoError(f, f.advanceClaim(lock, pair.Earlier))
		var result chan error
		var isWaiting bool
		require.NoError(f, f.runWithClaim(lock, pair.Earlier, func(*sql.Tx) error {
			// These names are the neighbors of lock in the index.
			require.NoError(f, errors.Join(f.advanceClaim(prefix+"a", pair.Later), f.advanceClaim(prefix+"c", pair.Later)))
			result, isWaiting = f.startCall(func() error { return errors.Join(f.advanceClaim(lock, pair.Later), f.commitCheck(lock, pair.Later)) })
			return nil
		}))
		require.Equal(f, pair.IsConflict, isWaiting, pair)
		require.NoError(f, <-result)
	}
}

func checkConcurrentArrivals(f fixture) {
	for round := range int64(30) {
		var holders errgroup.Group
		for slot := range 8 {
			claim := fence.Claim{Token: 10*round + int64(slot) + 1, Shared: true}
			if round%2 == 1 {
				claim.Shared, claim.Permits, claim.Slot = false, 8, slot
			}
			holders.Go(func() error { return errors.Join(f.advanceClaim("lock", claim), f.commitCheck("lock", claim)) })
		}
		require.NoError(f, holders.Wait())
	}
}

// The holder's transaction begins, and waits for another lock, while its successor advances the mark.
func checkOldSnapshot(f fixture) {
	for index, pair := range fencetest.ListPairs() {
		lock := fmt.Sprint("pair/", index)
		claims := map[string]fence.Claim{"a": {Token: 1, Shared: true}, "a2": {Token: 1}, "b": {Token: 1}, lock: pair.Earlier}
		require.NoError(f, errors.Join(f.advanceClaim("a", claims["a"]), f.advanceClaim(lock, pair.Earlier)))
		var result chan error
		require.NoError(f, mysqlfence.Run(f.Context(), f.database, "b", 1, func(*sql.Tx) error {
			result, _ = f.startCall(func() error {
				return mysqlfence.RunWithClaims(f.Context(), f.database, claims, func(*sql.Tx) error { return nil })
			})
			return f.advanceClaim(lock, pair.Later)
		}))
		err := <-result
		require.Equal(f, pair.IsConflict, errors.Is(err, fence.ErrStaleToken), "%+v: %v", pair, err)
	}
}

// Under REPEATABLE READ, a plain read in the check would fix the snapshot before the wait.
func checkSnapshotAfterWait(f fixture) {
	for index, claim := range []fence.Claim{{Token: 2}, {Token: 2, Shared: true}, {Token: 2, Permits: 2}} {
		lock := fmt.Sprint("lock/", index)
		require.NoError(f, f.advanceClaim(lock, fence.Claim{Token: 1}))
		var result chan error
		var isWaiting bool
		var entryCount int
		require.NoError(f, mysqlfence.Run(f.Context(), f.database, lock, 1, func(previous *sql.Tx) error {
			result, isWaiting = f.startCall(func() error {
				return f.runWithClaim(lock, claim, func(successor *sql.Tx) error {
					entryCount = f.countEntries(successor)
					return nil
				})
			})
			return f.executeIn(previous, insertEntry)
		}))
		require.True(f, isWaiting)
		require.NoError(f, <-result)
		require.Equal(f, index+1, entryCount)
	}
}

func checkNames(f fixture) {
	names := []string{"ns/e", "ns/E", "ns/é", "ns/e ", "ns/\U0001F512", "ns/\U0001F513", `ns/'\"; --`, strings.Repeat("n", 1024)}
	for index, name := range names {
		require.NoError(f, f.advanceClaim(name, fence.Claim{Token: int64(100 - index)}), name)
	}
	for _, settings := range []string{"charset=latin1", "clientFoundRows=true", "sql_mode=%27NO_BACKSLASH_ESCAPES,ANSI_QUOTES%27", "transaction_isolation=%27SERIALIZABLE%27"} {
		other := fixture{f.T, f.dataSourceName, mysqltest.Open(f, f.dataSourceName+"?"+settings)}
		for index, name := range names {
			require.ErrorIs(f, other.commitCheck(name, fence.Claim{Token: int64(99 - index)}), fence.ErrStaleToken, settings)
			require.NoError(f, other.commitCheck(name, fence.Claim{Token: int64(100 - index)}), settings)
		}
	}
	require.ErrorIs(f, f.advanceClaim(strings.Repeat("n", 1025), fence.Claim{Token: 1}), fence.ErrInvalidArgument)
}

func checkTable(f fixture) {
	f.execute("CREATE USER holder", "GRANT SELECT, INSERT, UPDATE ON meridian.meridian_fence TO holder")
	config, err := mysql.ParseDSN(f.dataSourceName)
	require.NoError(f, err)
	config.User, config.DBName = "holder", ""
	holder := fixture{f.T, f.dataSourceName, mysqltest.Open(f, config.FormatDSN())}
	require.NoError(f, mysqlfence.CreateTable(f.Context(), holder.database))
	fencetest.CheckHistories(f.T, 2, holder.commitCheck)

	f.execute("SET GLOBAL read_only = ON")
	require.ErrorContains(f, holder.commitCheck("history/0", fence.Claim{Token: realToken + 1000, Shared: true}), "read-only")
	f.execute("SET GLOBAL read_only = OFF")

	f.execute("ALTER TABLE meridian.meridian_fence MODIFY lock_name VARCHAR(100) NOT NULL")
	require.ErrorContains(f, mysqlfence.CreateTable(f.Context(), f.database), "lock_name varchar")
	f.execute("ALTER TABLE meridian.meridian_fence MODIFY lock_name VARBINARY(100) NOT NULL, ENGINE = MyISAM")
	require.ErrorContains(f, mysqlfence.CreateTable(f.Context(), f.database), "the engine MyISAM")
	f.execute("DROP TABLE meridian.meridian_fence")
	require.ErrorContains(f, f.advanceClaim("lock", fence.Claim{Token: 1}), "meridian.meridian_fence' doesn't exist")
}

// BenchmarkRunWithClaims times a transaction that has only the check, without a wait for the disk.
func BenchmarkRunWithClaims(b *testing.B) {
	ctx, database := b.Context(), mysqltest.Open(b, mysqltest.StartForTest(b))
	require.NoError(b, mysqlfence.CreateTable(ctx, database))
	for _, claim := range []fence.Claim{{Token: 1}, {Token: 1, Shared: true}, {Token: 1, Permits: 10_000, Slot: 9999}} {
		lock := fmt.Sprintf("shared=%t,permits=%d", claim.Shared, claim.Permits)
		b.Run(lock, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, mysqlfence.RunWithClaims(ctx, database, map[string]fence.Claim{lock: claim}, func(*sql.Tx) error { return nil }))
			}
		})
	}
}
