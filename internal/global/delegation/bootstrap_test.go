package delegation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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
