package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestSpreadAvoidsAMachineThatLacksAThirdOfItsCPU(t *testing.T) {
	const slowdown = 1.5
	require.False(t, runSpreadToFollower(t, 2), "only the apply cost may decide the handover")
	failure := knownissuetest.Check(!runSpreadToFollower(t, slowdown), "a member with %.1f times the leader's apply cost became the leader", slowdown)
	knownissuetest.ExpectFailure(t, failure, "apply cost became the leader")
}
