package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUpgradeAdoptsTheLeadOfTheTokens(t *testing.T) {
	const wallClock = int64(minWallClock + 24*time.Hour)
	for lead, expectedOffset := range map[time.Duration]time.Duration{time.Minute: 0, time.Hour: time.Hour} {
		state := newFixture(t).state.CloneVT()
		state.Version, state.Directory.Version = tokenOffsetVersion-1, tokenOffsetVersion-1
		state.TokenFloor, state.Directory.TokenLimit = 1, wallClock+int64(lead)
		upgrade := &transition{State: state, wallClock: wallClock, clockToken: state.getClockToken(wallClock)}
		require.Nil(t, upgrade.upgradeFormat(tokenOffsetVersion, false))
		require.EqualValues(t, wallClock+int64(expectedOffset), state.getClockToken(wallClock))
		require.True(t, state.AreTokensAheadOfClock(wallClock), "a restore does not know the offset")
	}
}
