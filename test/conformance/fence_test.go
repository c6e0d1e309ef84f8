package conformance_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

// transactionAborted is the SQLSTATE of a statement in a transaction that has failed.
const transactionAborted = "25P02"

// fenceDrivers has the command lines of each language's fence drivers.
var fenceDrivers = map[string]map[string][]string{
	"java": {"jdbc": getJavaFenceDriver("never"), "autosave": getJavaFenceDriver("always"), "conservative": getJavaFenceDriver("conservative")},
	"python": {
		"blocking": {"../../clients/python/.venv/bin/python", "../../clients/python/tools/fence_driver.py", "blocking"},
		"ascii":    {"../../clients/python/.venv/bin/python", "../../clients/python/tools/fence_driver.py", "ascii"},
		"asyncio":  {"../../clients/python/.venv/bin/python", "../../clients/python/tools/fence_driver.py", "asyncio"},
	},
	"typescript": {"pg": {"node", "../../clients/typescript/dist/tools/fence-driver.js"}},
}

func getJavaFenceDriver(autosave string) []string {
	return []string{"java", "-cp", "../../clients/java/target/*:../../clients/java/target/dependency/*", "io.github.cinderholt.meridian.tools.FenceDriver", autosave}
}

// fenceDriver is a process with one connection to PostgreSQL, without autocommit. It
// executes each input line: "create", "check LOCK TOKEN", "advance LOCK TOKEN",
// "autocommit", or SQL. It answers with OK, the client's error code, or an SQLSTATE.
// "SHARED PERMITS SLOT" may follow a TOKEN.
// Python's also takes "pipeline LOCK TOKEN", a check behind a pending statement.
// TypeScript's takes checks on a "pool", behind a "pending" COMMIT, and with a "timeout".
type fenceDriver struct {
	t      *testing.T
	input  io.Writer
	output *bufio.Scanner
	// database is the connection of the Go fence.
	database *pgx.Conn
}

// runFenceScenario starts arguments, with the database's port on 127.0.0.1 appended.
func runFenceScenario(t *testing.T, arguments ...string) {
	d := startFenceDriver(t, arguments)
	d.requireResult("check l 1", "FAILED_PRECONDITION")
	d.executeLines("ROLLBACK", "create", "create", "CREATE TABLE ledger (token bigint)", "COMMIT")
	d.checkOnlyTheFixedTableIsUsed()
	d.checkMarksAreShared()
	d.checkModesAreFenced()
	d.checkTransactionsAreSerialized()
	d.checkUnsafeUseIsRejected()
	d.checkFailureInSavepointIsFinal()
	d.checkNoStatementIsPrepared()
	d.executeLines("check l 1", "DO $$ BEGIN ASSERT current_setting('idle_in_transaction_session_timeout') = '10s'; END $$", "ROLLBACK")
	isPython := strings.HasSuffix(arguments[0], "python")
	if isPython {
		d.checkUnconvertedNameIsRejected(arguments)
		d.requireResult("advance l 1e18", "INVALID_ARGUMENT")
		d.executeLines("pipeline pipelined 2", "COMMIT")
		d.requireResult("pipeline pipelined 1", "STALE_TOKEN")
		d.requireResult("SELECT 1", transactionAborted)
		d.executeLines("ROLLBACK")
	}
	d.checkAsynchronousStandbyIsRejected()
	d.checkCanceledReplicationIsReported()
	d.executeLines("autocommit")
	d.requireResult("check l 1", "INVALID_ARGUMENT")
	d.executeLines("BEGIN")
	d.requireResult("create", "INVALID_ARGUMENT")
	d.requireResult("check l 0", "INVALID_ARGUMENT")
	d.requireResult("SELECT 1", transactionAborted)
	if isPython {
		d.executeLines("ROLLBACK")
		d.requireResult("pipeline l 1", "INVALID_ARGUMENT")
		d.executeLines("BEGIN", "pipeline l 1", "ROLLBACK")
	}
	if arguments[0] == "node" {
		d.checkNodePostgresMisuseIsRejected()
	}
}

// This closes the driver's connection.
func (d *fenceDriver) checkNodePostgresMisuseIsRejected() {
	d.executeLines("ROLLBACK")
	d.requireResult("advance l 1e18", "INVALID_ARGUMENT")
	d.requireResult("pool l 1", "INVALID_ARGUMENT")
	d.executeLines("BEGIN")
	d.requireResult("pending l 1", "INVALID_ARGUMENT")

	transaction, err := d.database.Begin(d.t.Context())
	require.NoError(d.t, err)
	require.NoError(d.t, pgfence.Check(d.t.Context(), transaction, "contended", 3))
	d.executeLines("BEGIN")
	d.requireResult("timeout contended 1", "Error: Query read timeout")
	require.NoError(d.t, transaction.Rollback(d.t.Context()))
	d.requireResult("INSERT INTO ledger VALUES (3)", "Error: Client was closed and is not queryable")
}

func (d *fenceDriver) checkOnlyTheFixedTableIsUsed() {
	const objectNotInPrerequisiteState = "55000"
	d.executeLines("advance moved 6", "ALTER TABLE meridian.meridian_fence SET SCHEMA public", "COMMIT")
	d.requireResult("create", objectNotInPrerequisiteState)
	d.executeLines("ALTER TABLE public.meridian_fence SET SCHEMA meridian",
		"CREATE TABLE public.meridian_fence AS SELECT 'moved' AS lock_name, 1 AS token", "COMMIT")
	d.requireResult("advance moved 5", "STALE_TOKEN")
	d.executeLines("advance moved 6", "DROP TABLE public.meridian_fence", "COMMIT", "create")
}

func (d *fenceDriver) checkFailureInSavepointIsFinal() {
	const invalidSavepoint = "3B001"
	d.executeLines("SAVEPOINT nested")
	d.requireResult("check l 1", "INVALID_ARGUMENT")
	fmt.Fprintln(d.input, "ROLLBACK TO nested")
	require.Contains(d.t, []string{invalidSavepoint, transactionAborted}, d.readResult())
	d.requireResult("SELECT 1", transactionAborted)
	d.executeLines("ROLLBACK")
}

// A pooler in transaction mode would share named statements among clients. Drivers name one at its fifth use.
func (d *fenceDriver) checkNoStatementIsPrepared() {
	d.executeLines("DEALLOCATE ALL", "COMMIT")
	for range 10 {
		d.executeLines("advance repeated 1")
	}
	d.executeLines("DO $$ BEGIN ASSERT NOT EXISTS (TABLE pg_prepared_statements); END $$", "ROLLBACK")
}

// With client_encoding SQL_ASCII, a LATIN1 database would store the name's UTF-8 bytes as another name.
func (d *fenceDriver) checkUnconvertedNameIsRejected(arguments []string) {
	_, err := d.database.Exec(d.t.Context(), "CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1")
	require.NoError(d.t, err)
	output, _ := exec.CommandContext(d.t.Context(), arguments[0], "-c",
		`import psycopg, sys; from meridian import pgfence; pgfence.check_token(psycopg.connect(sys.argv[1], dbname="latin", client_encoding="SQL_ASCII"), "z\xfcrich", 1)`,
		d.database.Config().ConnString()).CombinedOutput()
	require.Contains(d.t, string(output), "client_encoding (ascii) must be UTF8")
}

func (d *fenceDriver) checkMarksAreShared() {
	const lock, token = "orders/it's-%s-?-$1-🔒", 1<<62 + 1
	check := fmt.Sprintf("check %s %d", lock, token)
	d.executeLines(check, "INSERT INTO ledger VALUES (1)", "COMMIT", check, "COMMIT")
	require.ErrorIs(d.t, pgfence.Advance(d.t.Context(), d.database, lock, token-1), fence.ErrStaleToken)
	require.NoError(d.t, pgfence.Advance(d.t.Context(), d.database, lock, token+1))

	// This caller ignores the error.
	d.requireResult(check, "STALE_TOKEN")
	d.requireResult("INSERT INTO ledger VALUES (2)", transactionAborted)
	d.executeLines("ROLLBACK")
	d.requireResult(fmt.Sprintf("advance %s %d", lock, token), "STALE_TOKEN")
	d.executeLines(fmt.Sprintf("advance %s %d", lock, token+2))
	require.ErrorIs(d.t, pgfence.Advance(d.t.Context(), d.database, lock, token+1), fence.ErrStaleToken)
	require.Equal(d.t, 1, d.queryInteger("SELECT count(*) FROM ledger"))
}

func (d *fenceDriver) checkModesAreFenced() {
	advanceClaim := func(lock string, claim fence.Claim) error {
		fmt.Fprintln(d.input, "advance", lock, claim.Token, claim.Shared, claim.Permits, claim.Slot)
		result := d.readResult()
		err, isKnown := map[string]error{"OK": nil, "STALE_TOKEN": fence.ErrStaleToken, "INVALID_ARGUMENT": fence.ErrInvalidArgument}[result]
		require.True(d.t, isKnown, result)
		return err
	}
	fencetest.CheckHistories(d.t, 3, advanceClaim)
	for _, claim := range fencetest.InvalidClaims {
		require.ErrorIs(d.t, advanceClaim("l", claim), fence.ErrInvalidArgument, claim)
	}
	d.executeLines("advance read 2 true 0 0", "check read 1 true 0 0")
	require.NoError(d.t, pgfence.AdvanceClaim(d.t.Context(), d.database, "read", fence.Claim{Token: 3, Shared: true}))
	d.executeLines("COMMIT")
}

func (d *fenceDriver) checkTransactionsAreSerialized() {
	ctx := d.t.Context()
	transaction, err := d.database.Begin(ctx)
	require.NoError(d.t, err)
	require.NoError(d.t, pgfence.Check(ctx, transaction, "contended", 2))
	fmt.Fprintln(d.input, "check contended 1")
	polltest.WaitUntil(d.t, stepTimeout, func() bool { return d.queryInteger("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 })
	require.NoError(d.t, transaction.Commit(ctx))
	require.Equal(d.t, "STALE_TOKEN", d.readResult())
	d.executeLines("ROLLBACK")
}

func (d *fenceDriver) checkUnsafeUseIsRejected() {
	for statement, expected := range map[string]string{
		"SAVEPOINT nested": "INVALID_ARGUMENT",
		"CREATE ROLE analyst; ALTER SCHEMA meridian OWNER TO analyst": "FAILED_PRECONDITION",
		"ALTER TABLE meridian.meridian_fence SET UNLOGGED":            "FAILED_PRECONDITION",
		"ALTER TABLE meridian.meridian_fence SET SCHEMA public":       "FAILED_PRECONDITION",
	} {
		d.executeLines(statement)
		d.requireResult("check l 1", expected)
		d.requireResult("SELECT 1", transactionAborted)
		d.executeLines("ROLLBACK")
	}
	d.requireResult("check l 0", "INVALID_ARGUMENT")
	d.requireResult("SELECT 1", transactionAborted)
	d.executeLines("ROLLBACK")
}

func (d *fenceDriver) checkAsynchronousStandbyIsRejected() {
	standby, err := pgconn.Connect(d.t.Context(), d.database.Config().ConnString()+"&replication=true")
	require.NoError(d.t, err)
	d.requireResult("advance l 1", "FAILED_PRECONDITION")
	d.requireResult("advance read 3 true 0 0", "FAILED_PRECONDITION")
	d.executeLines("SET meridian.allow_mark_loss = on", "COMMIT", "advance read 3 true 0 0", "RESET meridian.allow_mark_loss", "COMMIT")
	require.NoError(d.t, standby.Close(d.t.Context()))
	polltest.WaitUntil(d.t, stepTimeout, func() bool { return d.queryInteger("SELECT count(*) FROM pg_stat_replication") == 0 })
}

func (d *fenceDriver) checkCanceledReplicationIsReported() {
	d.executeLines("SET synchronous_commit = off", "SET client_min_messages = error", "COMMIT")
	// The checkpointer applies the setting for all backends, before its next checkpoint.
	for _, statement := range []string{"ALTER SYSTEM SET synchronous_standby_names = absent", "SELECT pg_reload_conf()"} {
		_, err := d.database.Exec(d.t.Context(), statement)
		require.NoError(d.t, err)
	}
	polltest.WaitUntil(d.t, stepTimeout, func() bool { return d.queryInteger("SELECT length(current_setting('synchronous_standby_names'))") > 0 })
	_, err := d.database.Exec(d.t.Context(), "CHECKPOINT")
	require.NoError(d.t, err)
	fmt.Fprintln(d.input, "advance l 1")
	polltest.WaitUntil(d.t, stepTimeout, func() bool {
		return d.queryInteger("SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") > 0
	})
	require.Equal(d.t, "UNAVAILABLE", d.readResult())
}

func startFenceDriver(t *testing.T, arguments []string) *fenceDriver {
	server, err := postgrestest.Start(t.Context())
	if errors.Is(err, postgrestest.ErrNotInstalled) && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	database, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)

	child := exec.CommandContext(t.Context(), arguments[0], append(arguments[1:], relayFromTCP(t, &database.Config().Config))...)
	child.Stderr = t.Output()
	input, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of t has killed it.
	return &fenceDriver{t: t, input: input, output: bufio.NewScanner(output), database: database}
}

// relayFromTCP returns a port that relays one connection to the server's Unix socket, which JDBC cannot open.
func relayFromTCP(t *testing.T, server *pgconn.Config) (port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	network, address := pgconn.NetworkAddress(server.Host, server.Port)
	serverSocket, err := net.Dial(network, address)
	require.NoError(t, err)
	go func() {
		defer serverSocket.Close()
		if clientSocket, err := listener.Accept(); err == nil {
			defer clientSocket.Close()
			go func() { _, _ = io.Copy(serverSocket, clientSocket) }()
			_, _ = io.Copy(clientSocket, serverSocket)
		}
	}()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

func (d *fenceDriver) readResult() string {
	d.t.Helper()
	require.True(d.t, d.output.Scan(), "the driver has exited")
	return d.output.Text()
}

func (d *fenceDriver) requireResult(line, expected string) {
	d.t.Helper()
	fmt.Fprintln(d.input, line)
	require.Equal(d.t, expected, d.readResult(), line)
}

func (d *fenceDriver) executeLines(lines ...string) {
	d.t.Helper()
	for _, line := range lines {
		d.requireResult(line, "OK")
	}
}

func (d *fenceDriver) queryInteger(query string) (result int) {
	d.t.Helper()
	require.NoError(d.t, d.database.QueryRow(d.t.Context(), query).Scan(&result))
	return result
}
