package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func TestLocalSessionGetsTheOverrunOnlyInAMoveWithoutASecondary(t *testing.T) {
	f := newCopyFixture(t)
	f.complete(fromLocal, buildAcquire(1, false, "a"))
	requireValidity := func(expectedMilliseconds, expectedExpiryMilliseconds int) {
		t.Helper()
		command := f.buildView("owner", f.namespace)
		command.GetApplyView().Version = directory.LocalOverrunVersion
		f.apply(command)
		table := f.getTable()
		index := table.FindSession(1)
		require.EqualValues(t, expectedMilliseconds, f.outputs[f.send(fromLocal, buildRenewal(1, table.Sessions.Get(index).Incarnation))].ValidityMs)
		require.EqualValues(t, expectedExpiryMilliseconds, table.getExpiryTTL(index).Milliseconds())
	}
	f.namespace.Move = &meridianv1.Move{Id: 9, DestinationGroup: "secondary", Policy: f.namespace.Policy, RecordsSource: true}
	requireValidity(fastLeaseMilliseconds, 3500)
	f.namespace.Secondary = nil
	requireValidity(fastLeaseMilliseconds+overrunMilliseconds, 10_000)
	f.state.version = LocalOverrunVersion - 1
	requireValidity(fastLeaseMilliseconds, 3500)
	f.state.version = LatestVersion
	f.namespace.Move.DestinationGroup = "owner"
	requireValidity(fastLeaseMilliseconds, 3500)
}
