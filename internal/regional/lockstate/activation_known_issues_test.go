package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/workcount"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestStepWorkOfActivationOfALargeCopy(t *testing.T) {
	if !workcount.IsEnabled {
		t.Skip("the test needs the build tag countvisits")
	}
	measureActivation := func(sessionCount int) int {
		f := newCopyFixture(t)
		f.skipsInvariants, f.secondary.skipsInvariants, f.isRemote = true, true, fromRemote
		f.writeAll(sessionCount, func(index int) *meridianv1.Request { return buildAcquire(uint64(1+index), false, fmt.Sprint(index)) })
		f.synchronize()
		count := countVisits(func() { f.secondary.apply(f.buildTakeover("secondary")) })
		count = max(count, f.secondary.createPendingTables())
		require.EqualValues(t, sessionCount, f.secondary.getTable().LockCount())
		return count
	}
	growth := float64(measureActivation(10*tickTestSize/2)) / float64(measureActivation(tickTestSize/2))
	failure := knownissuetest.Check(growth <= maxWorkGrowth, "ten times the sessions take %.0f times the visits", growth)
	knownissuetest.ExpectFailure(t, failure, "take 10 times")
}
