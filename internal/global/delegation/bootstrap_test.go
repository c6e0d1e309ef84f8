package delegation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestRestoreKeepsADrainUnlessNoOtherRegionRemains(t *testing.T) {
	old := newStartingFixture(t, "a", "b", "c")
	old.requireAdminSuccess(`drain_region {region: "c" draining: true}`)
	f := old.initializeAgain(old.state.Directory, "a", "b", "c")
	f.reportRecovery(nil, "a", "b", "c")
	f.runFor(recoveryWait + 5*time.Second)
	require.Contains(t, []string{"a", "b"}, f.findNamespace("c").Group)
	require.Equal(t, "c", f.findNamespace("c").HomeGroup)

	require.False(t, old.initializeAgain(old.state.Directory, "c").findGroup("c").Draining)
}

func TestRestoreKeepsTheRegionOfARemovedHomeGroup(t *testing.T) {
	old := newStartingFixture(t, "a", "b", "c")
	saved := old.state.Directory.CloneVT()
	saved.Groups = append(saved.Groups, &meridianv1.Group{Name: "c-removed", Region: "c"})
	saved.Namespaces[2].Group, saved.Namespaces[2].HomeGroup = "c-removed", "c-removed"
	require.Equal(t, "c", old.initializeAgain(saved, "a", "b", "c").findNamespace("c").HomeGroup)
}

func TestRestoreAssignsANamespaceThatCannotLeaveItsDrainedRegion(t *testing.T) {
	old := newStartingFixture(t, "a", "b", "c")
	old.requireAdminSuccess(`set_failover_regions {name: "c" failover_regions: ["c"]}`)
	old.requireAdminSuccess(`drain_region {region: "c" draining: true}`)
	f := old.initializeAgain(old.state.Directory, "a", "b", "c")
	f.reportRecovery(nil, "a", "b", "c")
	f.runFor(recoveryWait + 5*time.Second)
	require.Equal(t, "c", f.findNamespace("c").Group)
	require.True(t, f.findGroup("c").Draining)
}

// A backup has such a list if a namespace is deleted and another is created between two of its pages.
func TestRestoreKeepsNamespacesAboveTheLimit(t *testing.T) {
	old := newStartingFixture(t, "a", "b", "c")
	saved := old.state.Directory.CloneVT()
	for index := range protocol.MaxNamespaceCount {
		saved.Namespaces = append(saved.Namespaces, &meridianv1.Namespace{Name: fmt.Sprintf("n%05d", index), HomeGroup: "a", Policy: policyAnyPeer})
	}
	require.Len(t, old.initializeAgain(saved, "a", "b", "c").state.Directory.Namespaces, len(saved.Namespaces))
}

func TestRestoreOmitsRemovedFailoverRegions(t *testing.T) {
	old := newStartingFixture(t, "a", "b", "c")
	old.requireAdminSuccess(`set_failover_regions {name: "a" failover_regions: ["b"]}`)
	old.requireAdminSuccess(`set_failover_regions {name: "b" failover_regions: ["a", "c"]}`)
	f := old.initializeAgain(old.state.Directory, "c")
	f.reportRecovery(nil, "a", "b", "c")
	f.runFor(recoveryWait + 5*time.Second)
	require.Equal(t, "c", f.findNamespace("a").Group)
	require.Equal(t, []string{"c"}, f.findNamespace("b").FailoverRegions)
}

func TestRestoreCompletesOnlyForcedDeletions(t *testing.T) {
	old := newStartingFixture(t, "a", "b", "c")
	old.requireAdminSuccess(`delete_namespace {name: "a" force: true}`)
	old.requireAdminSuccess(`delete_namespace {name: "b"}`)
	f := old.initializeAgain(old.state.Directory, "a", "b", "c")
	require.Nil(t, directory.FindNamespace(f.state.Directory, "a"))
	require.NotNil(t, f.findNamespace("b"))
}

func TestNewLogWaitsForTheRegistrationOfEveryGroup(t *testing.T) {
	old := newStartingFixture(t, "a", "b", "c")
	f := old.initializeAgain(old.state.Directory, "a", "b", "c")
	f.reportRecovery(nil, "a", "b", "c")
	f.stoppedGroups = []string{"c"}
	f.runFor(2 * recoveryWait)
	require.Empty(t, f.findNamespace("a").Group)
	f.requireAdminSuccess(`attest_destroyed {group: "c"}`)
	f.runFor(time.Second)
	require.Equal(t, "a", f.findNamespace("a").Group)
}
