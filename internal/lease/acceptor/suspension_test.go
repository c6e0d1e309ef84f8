package acceptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestSuspensionAppliesOnlyToALapsedLeaseAndEnds(t *testing.T) {
	f, suspension := newFixture(), &peerpb.RenewalSuspension{Group: "owner", Policy: anyPeer}
	require.True(t, f.renewLease())
	f.advanceClock(leaseDuration - time.Millisecond)
	require.False(t, f.sendReport().Lapsed)
	f.acceptor.SuspendRenewals(suspension, f.now)
	require.True(t, f.renewLease())

	f.advanceClock(leaseDuration)
	require.True(t, f.sendReport().Lapsed)
	f.acceptor.SuspendRenewals(suspension, f.now)
	f.advanceClock(promiseDuration - leaseDuration)
	require.False(t, f.renewLease())
	f.advanceClock(revocationTimeout)
	require.True(t, f.renewLease())
}
