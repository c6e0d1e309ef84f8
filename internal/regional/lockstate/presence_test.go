package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSkippedScansDoNotDelayExpiry(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Millisecond, scanInterval - time.Millisecond} {
		f := newFixture(t)
		require.Empty(t, f.advanceClock(offset))
		f.acquire(1, "a")
		expiryTime := f.getTable().getExpiryTime(1, f.context.Drift)
		require.Greater(t, expiryTime.Sub(f.context.Now), 2*scanInterval)
		for f.context.Now.Add(time.Millisecond) < expiryTime {
			require.Empty(t, f.advanceClock(time.Millisecond))
		}
		commands := f.advanceClock(time.Millisecond)
		require.Len(t, commands, 1)
		require.Equal(t, []uint64{1}, commands[0].GetExpire().GetSessionIds())
	}
}
