package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// A log that was reverted creates a table a second time. Its first block would deny the grants since the real creation.
func TestGroupWithoutALeaseRecordsNoStartOfItsFirstHistory(t *testing.T) {
	g := startHistoryGroup(t, "a", "b", "c")
	g.current = g.current.CloneVT()
	namespace := g.current.Namespaces[0]
	namespace.History.IsFromCreation, namespace.TokenFloor, namespace.TokenLimit = true, 1000, 2000
	g.receiveNamespace()
	for _, replica := range g.replicas {
		replica.grants.stampedAt = g.now // The first block closes before the next entry, as with a slower commit.
	}
	g.runFor(3 * idleEntryInterval)
	require.True(t, g.replicas["a"].state.RecordsGrants())
	require.Nil(t, directory.FindLease(g.replicas["a"].state.Group(), namespace.Policy))

	missing, err := g.archives["a"].ListMissing(grantlog.NewHistoryID(historyNamespace, namespace.History), namespace.TokenFloor)
	require.NoError(t, err)
	require.Len(t, missing, 1)
	require.True(t, missing[0].EqualVT(&peerpb.RevisionRange{Last: namespace.TokenFloor}), missing[0])
}
