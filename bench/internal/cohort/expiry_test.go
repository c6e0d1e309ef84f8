package cohort

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestDyingWaiterDiesJustBeforeItsHolderExpiresAtTheLatest(t *testing.T) {
	const connectionCount, lockCount = 100, 10_000
	for _, fastLease := range []time.Duration{0, 3200 * time.Millisecond} {
		m := &massExpiry{
			Options: Options{SessionTTL: 10 * time.Second, Duration: 10 * time.Second, MaxClockDrift: 0.1, FastLease: fastLease},
			dying:   &Pool{Clients: make([]*client.Client, connectionCount), Sessions: make([]*client.Session, connectionCount)},
			locks:   NewLocks("", lockCount, 0),
		}
		deathInterval, leastSilence, isSelected := m.Duration/connectionCount, time.Hour, map[string]bool{}
		for waiter, lock := range m.selectWaitedLocks(lockCount/2, rand.New(rand.NewPCG(1, 1))) {
			holder, err := strconv.Atoi(lock.Path)
			require.NoError(t, err)
			lag := time.Duration(waiter%connectionCount-holder%connectionCount) * deathInterval
			leastSilence = min(leastSilence, GetLeastExpiryDelay(m.SessionTTL, m.getExpiryTTL(), clock.Drift(m.MaxClockDrift))-lag)
			isSelected[lock.Path] = true
		}
		require.Len(t, isSelected, lockCount/2)
		require.GreaterOrEqual(t, leastSilence, maxSilenceBeforeGrant)
		require.Less(t, leastSilence, maxSilenceBeforeGrant+deathInterval)
	}
}
