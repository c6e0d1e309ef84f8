package supervisor

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKillWarningNeedsASurvivor(t *testing.T) {
	for name, test := range map[string]struct {
		scanDuration  time.Duration
		survivedScans int
		expectedCount int32
	}{
		"slow scan": {2 * killWarningDelay, 1, 0},
		"survivor":  {0, int(3 * killWarningDelay / pollInterval), 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var warningCount atomic.Int32
			scanCount := 0
			repeatKill(func() bool {
				time.Sleep(test.scanDuration)
				scanCount++
				return scanCount <= test.survivedScans
			}, func() { warningCount.Add(1) })
			synctest.Wait()
			require.Equal(t, test.expectedCount, warningCount.Load(), name)
		})
	}
}
