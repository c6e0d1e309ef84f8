package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
)

func TestNewGroupWaitsForTheEndOfAnUpgrade(t *testing.T) {
	const addition = `add_group {name: "b2" region: "b"}`
	f := newStartingFixture(t, "a", "b", "c")
	f.config.FindNode("b").AdditionalGroups = []string{"b2"}
	for version := uint32(oldestPeerVersion); version < directory.LatestVersion; version++ {
		f.state.Version = version
		rejection := f.callAdmin(addition)
		require.NotNil(t, rejection, "version %d", version)
		require.Contains(t, rejection.Message, "meridian upgrade finish")
		f.requireAdminSuccess(`add_group {name: "b" region: "b"}`) // A repetition changes nothing.
	}
	f.state.Version = directory.LatestVersion
	f.requireAdminSuccess(addition)
}
