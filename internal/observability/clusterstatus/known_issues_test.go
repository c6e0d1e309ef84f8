package clusterstatus

import (
	"testing"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestIsolatedRegionCallsNoTakeoverBlocked(t *testing.T) {
	takeover := newFakeCluster().buildReport(t, "b", "c", "d", "e").Namespaces[1].Takeover
	description := takeover.Describe()
	failure := knownissuetest.Check(description != "takeover blocked", "a region that reaches no other says %q (blocker: %s)", description, takeover.Blocker)
	knownissuetest.ExpectFailure(t, failure, "blocker: "+string(BlockerNoGlobalMajority))
}
