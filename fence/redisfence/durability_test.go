package redisfence_test

import (
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/redisfence"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/valkeytest"
)

func TestServerThatLosesMarksInACrashIsRejected(t *testing.T) {
	for name, value := range map[string]string{"appendonly": "no", "appendfsync": "everysec", "no-appendfsync-on-rewrite": "yes"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			for _, claim := range []fence.Claim{{Token: 1}, {Token: 2, Shared: true}, {Token: 4, Permits: 2}} {
				require.NoError(t, f.advanceClaim(string(rune('0'+claim.Token)), claim))
			}
			f.runCommand("CONFIG", "SET", name, value)
			for lock, claim := range map[string]fence.Claim{
				"new": {Token: 1}, "1": {Token: 2}, "2": {Token: 3, Shared: true}, "4": {Token: 3, Permits: 2, Slot: 1},
			} {
				require.ErrorContains(t, f.advanceClaim(lock, claim), name+" ("+value+") must be", lock)
				require.ErrorContains(t, f.advanceClaim(lock, claim), "stop all former holders", lock)
				require.NoError(t, redisfence.AdvanceClaim(t.Context(), redisfence.AllowMarkLoss(f.client), []string{lock}, claim))
			}
			require.ErrorIs(t, f.appendToken(1, "1"), fence.ErrStaleToken)
		})
	}
}

func TestOnlyTheFirstCallOfAGrantNeedsConfig(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.appendToken(5, "a/book"))
	f.runCommand("ACL", "SETUSER", "default", "-config")
	require.NoError(t, f.appendToken(5, "a/book"))
	require.ErrorContains(t, f.appendToken(6, "a/book"), "read appendfsync")
	require.Equal(t, []int64{5, 5}, f.readLedger())
}

func TestFlushAdmitsNoStaleHolder(t *testing.T) {
	for name, command := range map[string][]any{
		"FLUSHDB": {"FLUSHDB"}, "FLUSHALL": {"FLUSHALL"}, "SWAPDB": {"SWAPDB", 0, 1},
		"empty replacement": {"DEL", "meridian:fence:", "meridian:fence:a/book"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			require.NoError(t, f.appendToken(6, "a/book"))
			f.runCommand(command...)
			require.ErrorContains(t, f.appendToken(5, "a/book"), "run SET meridian:fence: 1")
			f.runCommand("SET", "meridian:fence:", 1)
			require.NoError(t, f.appendToken(7, "a/book"))
		})
	}
}

func TestFlushOfAnotherDatabaseRejectsNoHolder(t *testing.T) {
	f := startFixture(t)
	cache := redis.NewClient(&redis.Options{Network: "unix", Addr: f.client.Options().Addr, DB: 1, ReadTimeout: time.Minute})
	defer cache.Close()
	require.NoError(t, cache.FlushDB(t.Context()).Err())
	require.NoError(t, f.appendToken(6, "a/book"))
}

// The successor advances the mark while the replica is cut off.
func TestFailoverAdmitsNoStaleHolder(t *testing.T) {
	listener, port := reservePort(t)
	require.NoError(t, listener.Close())
	// These fixtures are not parallel, so that no other test takes the port.
	primary := fixture{t, valkeytest.StartForTest(t, "--bind", "127.0.0.1", "--port", port, "--repl-diskless-sync-delay", "0")}
	require.NoError(t, primary.appendToken(5, "a/book"))
	replica := fixture{t, valkeytest.StartForTest(t, "--replicaof", "127.0.0.1", port)}
	polltest.WaitUntil(t, time.Minute, func() bool {
		return strings.Contains(primary.client.Info(t.Context()).Val(), "state=online") &&
			strings.Contains(replica.client.Info(t.Context()).Val(), "master_link_status:up")
	})
	require.ErrorContains(t, primary.appendToken(5, "a/book"), "must have no replica")

	replica.runCommand("REPLICAOF", "NO", "ONE")
	polltest.WaitUntil(t, time.Minute, func() bool { return primary.appendToken(6, "a/book") == nil })
	require.ErrorContains(t, replica.appendToken(5, "a/book"), "was a replica")

	// The server resets its second replication ID when it frees the backlog, by default after an hour.
	replica.runCommand("CONFIG", "SET", "repl-backlog-ttl", 1)
	polltest.WaitUntil(t, time.Minute, func() bool {
		return strings.Contains(replica.client.Info(t.Context()).Val(), "second_repl_offset:-1")
	})
	require.ErrorContains(t, replica.appendToken(5, "a/book"), "was a replica")
	replica.runCommand("CONFIG", "RESETSTAT")
	require.ErrorContains(t, replica.appendToken(5, "a/book"), "may have been a replica")
}
