package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// The overrun stays from a shorter fast lease. A global recovery waits only for protocol.MaxValidity.
func TestOverrunOfALongFastLeaseIsCapped(t *testing.T) {
	f := newCopyFixture(t)
	f.complete(fromRemote, buildAcquire(1, false, "a"))
	table, maxValidity := f.getTable(), clock.ToMilliseconds(protocol.MaxValidity)
	table.Namespace.LeaseOverrunMs, table.shared.fastTiming.Duration = 16_500, time.Minute
	require.Equal(t, meridianv1.Policy_POLICY_FAST, table.Namespace.Policy)
	require.Equal(t, maxValidity, table.getSessionValidity(table.FindSession(1), &call{leaseMilliseconds: maxValidity}))
}
