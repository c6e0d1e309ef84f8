package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/redisfence"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/valkeytest"
)

func TestRedisFenceRejectsEachPreviousHolder(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}})
	store, session, locks := valkeytest.StartForTest(t), c.newSession(usEast), []string{usEast + "/balance"}
	const grantCount, script = 200, "return redis.call('INCR', KEYS[1])"
	var previousToken int64
	for range grantCount {
		grant := receiveValue(t, c.startAcquire(session, locks...)).requireGrant(t)
		_, err := redisfence.Run(t.Context(), store, locks, grant.Token(), script, []string{"balance"})
		require.NoError(t, err)
		if previousToken != 0 {
			_, err = redisfence.Run(t.Context(), store, locks, previousToken, script, []string{"balance"})
			require.ErrorIs(t, err, fence.ErrStaleToken)
		}
		previousToken = grant.Token()
		require.NoError(t, grant.Release(t.Context()))
	}
	balance, err := store.Get(t.Context(), "balance").Int()
	require.NoError(t, err)
	require.Equal(t, grantCount, balance)
}
