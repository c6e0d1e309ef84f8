package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// A client renews after a third of the validity at the latest.
func TestLongestTTLLeavesTimeForTwoRenewalsBeforeTermination(t *testing.T) {
	renewed := instruction{TTL: protocol.MaxDelegationDuration, Deadline: clock.Instant(protocol.MaxValidity)}
	require.Greater(t, renewed.getTerminationTime(), clock.Instant(protocol.MaxValidity*2/3))
	require.Greater(t, renewed.getKillTime(), renewed.getTerminationTime())
}
