package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestFailoverGoesToTheNearestRenewingRegionUnlessListed(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "listed" region: "a"}`)
	f.requireAdminSuccess(`set_failover_regions {name: "listed" failover_regions: ["c"]}`)
	require.NotNil(t, f.callAdmin(`set_failover_regions {name: "listed" failover_regions: ["unknown"]}`))
	require.NotNil(t, f.callAdmin(`set_failover_regions {name: "unknown"}`))
	f.coordinator.reports.roundTrips["a"] = []*peerpb.RoundTrip{{Region: "b", DurationMs: 200}, {Region: "d", DurationMs: 90}, {Region: "e", DurationMs: 30}}
	f.runFor(time.Second)
	require.Empty(t, f.planCommands())

	f.changeLeader()
	f.stoppedGroups = []string{"a", "e"}
	f.runFor(time.Minute)
	require.Equal(t, "d", f.findNamespace("a").Group)
	require.Equal(t, "c", f.findNamespace("listed").Group)
}

func TestFailoverChangesWaitForTheUpgrade(t *testing.T) {
	f := newFixture(t)
	f.state.Version = firstVersion
	require.NotNil(t, f.callAdmin(`set_failover_regions {name: "a" failover_regions: ["c"]}`))
	f.coordinator.reports.roundTrips["a"] = []*peerpb.RoundTrip{{Region: "b", DurationMs: 200}}
	for _, command := range f.planCommands() {
		require.Nil(t, command.GetSetRoundTrips())
	}
}
