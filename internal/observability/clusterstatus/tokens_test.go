package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokensAheadOfTheClockAreReported(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory.TokenLimit, cluster.statuses[nodeRole{"a1", roleVoter, ""}].TokensAheadOfClock = 1<<60, true
	warnings := cluster.buildReport(t).Warnings
	require.Len(t, warnings, 1)
	require.Equal(t, "tokens_ahead_of_clock", warnings[0].Code)
	require.Contains(t, warnings[0].Message, "1152921504606846976")
}
