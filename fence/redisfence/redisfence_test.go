package redisfence_test

import (
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/redisfence"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/valkeytest"
)

const (
	// realToken is one that a cluster has issued. Its neighbors round to the same double.
	realToken    = 1799544679595577842
	appendScript = "return redis.call('RPUSH', KEYS[1], ARGV[1])"
)

// fixture runs fenced scripts that append their token to a ledger.
type fixture struct {
	*testing.T
	client *redis.Client
}

func startFixture(t *testing.T, flags ...string) fixture {
	t.Parallel()
	return fixture{t, valkeytest.StartForTest(t, flags...)}
}

func (f fixture) appendToken(token int64, locks ...string) error {
	_, err := redisfence.Run(f.Context(), f.client, locks, token, appendScript, []string{"{book}:ledger"}, token)
	return err
}

func (f fixture) readLedger() (tokens []int64) {
	require.NoError(f, f.client.LRange(f.Context(), "{book}:ledger", 0, -1).ScanSlice(&tokens))
	return tokens
}

func (f fixture) runCommand(arguments ...any) {
	require.NoError(f, f.client.Do(f.Context(), arguments...).Err())
}

func TestTokenBelowTheMarkByOneIsRejected(t *testing.T) {
	f := startFixture(t)
	tokens := []int64{2, 10, 1 << 53, 1<<53 + 1, 1e18}
	for offset := range int64(200) {
		tokens = append(tokens, realToken+offset)
	}
	tokens = append(tokens, math.MaxInt64)
	for _, token := range tokens {
		require.NoError(t, redisfence.Advance(t.Context(), f.client, []string{"a/book"}, token))
		require.ErrorIs(t, f.appendToken(token-1, "a/book"), fence.ErrStaleToken, token)
		require.NoError(t, f.appendToken(token, "a/book"))
	}
	require.Equal(t, tokens, f.readLedger())
	require.NoError(t, f.appendToken(1, "a/other"))
}

func TestConcurrentHoldersWriteInTheOrderOfTheirTokens(t *testing.T) {
	f := startFixture(t)
	const holderCount = 8
	var holders sync.WaitGroup
	for first := range int64(holderCount) {
		holders.Go(func() {
			for offset := first; offset < 100*holderCount; offset += holderCount {
				if err := f.appendToken(realToken+offset, "a/book"); err != nil {
					assert.ErrorIs(t, err, fence.ErrStaleToken)
				}
			}
		})
	}
	holders.Wait()
	ledger := f.readLedger()
	require.True(t, slices.IsSorted(ledger))
	require.Contains(t, ledger, int64(realToken+100*holderCount-1))
}

func TestOneHigherMarkRejectsAGrantOfSeveralLocks(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.appendToken(7, "a/2"))
	require.ErrorIs(t, f.appendToken(6, "a/1", "a/2", "a/3"), fence.ErrStaleToken)
	require.NoError(t, f.appendToken(5, "a/1", "a/3"), "the rejection has raised no mark")
	require.NoError(t, f.appendToken(8, "a/1", "a/2", "a/3"))
	for _, lock := range []string{"a/1", "a/2", "a/3"} {
		require.ErrorIs(t, f.appendToken(7, lock), fence.ErrStaleToken)
	}
}

func TestScriptGetsOnlyItsOwnArguments(t *testing.T) {
	f, locks := startFixture(t), []string{"a/it's %s ]] 🔒", "a/b"}
	keys := []string{"first", "spare"}
	result, err := redisfence.Run(t.Context(), f.client, locks, 5, "return {KEYS, ARGV}", keys[:1], "x", "y")
	require.NoError(t, err)
	require.Equal(t, []any{[]any{"first"}, []any{"x", "y"}}, result)
	require.Equal(t, "spare", keys[1])
	require.Equal(t, "5", f.client.Get(t.Context(), "meridian:fence:"+locks[0]).Val())

	_, err = redisfence.Run(t.Context(), f.client, locks, 6, "return redis.error_reply('NO funds')", nil)
	require.ErrorContains(t, err, "NO funds")
	require.ErrorIs(t, f.appendToken(5, locks[0]), fence.ErrStaleToken)
}

func TestInvalidArgumentsChangeNothing(t *testing.T) {
	f := startFixture(t)
	for _, err := range []error{
		f.appendToken(0, "a/b"), f.appendToken(-1, "a/b"), f.appendToken(1), f.appendToken(1, "", "a/b"),
		redisfence.Advance(t.Context(), f.client.Pipeline(), []string{"a/b"}, 1),
	} {
		require.ErrorIs(t, err, fence.ErrInvalidArgument)
	}
	require.Equal(t, []string{"meridian:fence:"}, f.client.Keys(t.Context(), "*").Val())
	require.Equal(t, "1", f.client.Get(t.Context(), "meridian:fence:").Val(), "the mark of the empty name")
	f.runCommand("SET", "meridian:fence:a/b", "1.8e+18")
	require.ErrorContains(t, f.appendToken(realToken, "a/b"), "must contain a token")
}

func TestMissingMarkIsNotTrustedIfItMayHaveBeenEvicted(t *testing.T) {
	f := startFixture(t, "--maxmemory-policy", "volatile-lru")
	require.NoError(t, f.appendToken(6, "a/book"))
	f.runCommand("CONFIG", "SET", "maxmemory-policy", "allkeys-random", "maxmemory", "1")
	polltest.WaitUntil(t, time.Minute, func() bool { return f.client.DBSize(t.Context()).Val() == 0 })
	f.runCommand("CONFIG", "SET", "maxmemory", "0")
	require.ErrorContains(t, f.appendToken(5, "a/book"), "maxmemory-policy (allkeys-random) can evict marks")

	f.runCommand("ACL", "SETUSER", "default", "-info")
	require.ErrorContains(t, f.appendToken(5, "a/book"), "needs the command INFO")
	require.Empty(t, f.readLedger())
}

// reservePort returns a listener that accepts nothing.
func reservePort(t *testing.T) (listener net.Listener, port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

func TestReplicaRejectsTheCheck(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.appendToken(5, "a/book"))
	_, port := reservePort(t)
	f.runCommand("REPLICAOF", "127.0.0.1", port)
	require.ErrorContains(t, redisfence.Advance(t.Context(), f.client, []string{"a/book"}, 5), "READONLY")
}

func TestClusterKeepsTheMarkInTheSlotOfTheData(t *testing.T) {
	listener, port := reservePort(t)
	require.NoError(t, listener.Close())
	// This fixture is not parallel, so that no other test takes the port.
	f := fixture{t, valkeytest.StartForTest(t, "--cluster-enabled", "yes", "--bind", "127.0.0.1", "--cluster-port", port)}
	f.runCommand("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
	polltest.WaitUntil(t, time.Minute, func() bool {
		return strings.Contains(f.client.ClusterInfo(t.Context()).Val(), "cluster_state:ok")
	})
	require.ErrorContains(t, f.appendToken(6, "a/book"), "CROSSSLOT")
	require.NoError(t, f.appendToken(6, "a/{book}"))
	require.ErrorIs(t, f.appendToken(5, "a/{book}"), fence.ErrStaleToken)
	f.runCommand("FLUSHALL")
	require.ErrorContains(t, f.appendToken(5, "a/{book}"), "may have deleted the mark")
	f.runCommand("CONFIG", "RESETSTAT")
	require.ErrorContains(t, f.appendToken(5, "a/{book}"), "CONFIG RESETSTAT")
}

// A ring picks a server by the first key, which is the mark in Advance and the data in Run.
func TestRingAcceptsNoStaleToken(t *testing.T) {
	f := startFixture(t)
	addresses := map[string]string{"a": f.client.Options().Addr, "b": valkeytest.StartForTest(t).Options().Addr}
	ring := redis.NewRing(&redis.RingOptions{Addrs: addresses})
	defer ring.Close()
	locks := []string{"a/book"}
	advanceErr := redisfence.Advance(t.Context(), ring, locks, 6)
	for index := range 20 {
		_, err := redisfence.Run(t.Context(), ring, locks, 5, appendScript, []string{strconv.Itoa(index)}, 5)
		require.ErrorIs(t, err, fence.ErrInvalidArgument)
	}
	require.ErrorIs(t, advanceErr, fence.ErrInvalidArgument)
}
