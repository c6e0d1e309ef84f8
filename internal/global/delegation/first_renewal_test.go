package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
)

// No group renews during a round, so the promises from the acceptors' starts expire.
func TestGroupHasTimeForItsFirstRenewalAfterALongRound(t *testing.T) {
	f := newFixture(t).initializeAgain(nil, "a", "b", "c", "d", "e")
	f.stoppedGroups = []string{"a"}
	f.runFor(2 * promiseDuration)
	f.reportRecovery(nil, "a", "b", "c", "d", "e")
	f.registerFirstLog("a")
	f.runFor(3 * time.Second)
	require.Equal(t, "a", f.findNamespace("a").Group)
	require.EqualValues(t, 1, f.findNamespace("a").Epoch)

	f.runFor(2 * promiseDuration)
	require.NotEqual(t, "a", f.findNamespace("a").Group, "it has never renewed")
}

func TestAddedGroupHasTimeForItsFirstRenewal(t *testing.T) {
	f := newFixture(t)
	f.config.FindNode("a").AdditionalGroups, f.stoppedGroups = []string{"a2"}, []string{"a2"}
	f.requireAdminSuccess(`add_group {name: "a2" region: "a"}`)
	f.requireAdminSuccess(`create_namespace {name: "new" group: "a2"}`)
	f.runFor(3 * time.Second)
	require.False(t, directory.LeaseID{Group: "a2", Policy: f.findNamespace("new").Policy}.FindIn(f.state.Directory).Revoked)
	require.Equal(t, "a2", f.findNamespace("new").Group)
}
