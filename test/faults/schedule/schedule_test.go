package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARunWithEnoughGrantsIsExtended(t *testing.T) {
	for _, hasEnoughGrants := range []bool{false, true} {
		config := Config{NeedsExtension: func() bool { return true }, HasEnoughGrants: func() bool { return hasEnoughGrants }}
		require.Equal(t, hasEnoughGrants, config.getRemainingTime(time.Now()) > 0)
	}
}

func TestGrantsDuringTheLastFaultsAllowAnExtension(t *testing.T) {
	var restarts []bool
	config := Config{HasRollingRestart: true, NeedsExtension: func() bool { return len(restarts) < 2 }, HasEnoughGrants: func() bool { return len(restarts) > 0 }}
	require.NoError(t, config.repeatWhileExtended(time.Now(), func(c Config) error {
		restarts = append(restarts, c.HasRollingRestart)
		return nil
	}))
	require.Equal(t, []bool{true, false}, restarts)
}
