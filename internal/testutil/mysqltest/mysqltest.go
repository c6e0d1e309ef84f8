// Package mysqltest runs a temporary MySQL server, which listens on a Unix socket and does not sync its files.
package mysqltest

import (
	"database/sql"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql" // For sql.Open.
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/skiptest"
)

// StartForTest returns the data source name, for the user root and the empty database "test", of a server that stops
// when the test ends. If mysqld is not installed it skips the test, or fails it if the environment has CI=true.
func StartForTest(t testing.TB) string {
	t.Helper()
	program, err := exec.LookPath("mysqld")
	if err != nil {
		skiptest.SkipUnlessCI(t, "MySQL is not installed: %v", err)
	}
	account, err := user.Current()
	require.NoError(t, err)
	directory, err := os.MkdirTemp("/tmp", "meridian-mysql-") //nolint:usetesting // A socket's path must be short.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })

	socket := filepath.Join(directory, "socket")
	flags := []string{
		"--no-defaults", "--user=" + account.Username, "--datadir=" + filepath.Join(directory, "data"), "--tmpdir=" + directory,
		"--socket=" + socket, "--skip-networking", "--loose-mysqlx=OFF", "--skip-log-bin", "--log-error-verbosity=1",
		"--innodb-flush-method=nosync", "--innodb-doublewrite=OFF", "--innodb-use-native-aio=OFF",
		"--innodb-redo-log-capacity=32M", "--performance-schema=OFF", "--auto-generate-certs=OFF",
	}
	output, err := exec.CommandContext(t.Context(), program, append(flags, "--initialize-insecure")...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	server := exec.CommandContext(t.Context(), program, flags...)
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of t has killed it.

	serverName := "root@unix(" + socket + ")/"
	database := Open(t, serverName)
	polltest.WaitUntil(t, 2*time.Minute, func() bool { return database.PingContext(t.Context()) == nil })
	_, err = database.ExecContext(t.Context(), "CREATE DATABASE test")
	require.NoError(t, err)
	return serverName + "test"
}

// Open returns a pool that is closed when the test ends.
func Open(t testing.TB, dataSourceName string) *sql.DB {
	database, err := sql.Open("mysql", dataSourceName)
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	return database
}
