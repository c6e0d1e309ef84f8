package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/delegation"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/peerpb"
)

func TestUpgradeWaitsForEveryVoterAndGroup(t *testing.T) {
	c := startCluster(t)
	for _, name := range c.config.ListVoters() {
		state := c.nodes[name].voter.promises.State()
		state.Version, state.Directory.Version = 1, 0
	}
	getVersionAfterReports := func(groups ...string) uint32 {
		for range 40 {
			for _, group := range groups {
				for _, voter := range c.config.ListVoters() {
					report := &peerpb.VersionReport{LatestVersion: directory.LatestVersion}
					c.nodes[group].Send(&peerpb.Envelope{To: voter, Body: &peerpb.Envelope_VersionReport{VersionReport: report}})
				}
			}
			c.runFor(delegation.ReportInterval)
		}
		return c.findLeader().voter.Directory().Version
	}
	require.Zero(t, getVersionAfterReports("a", "b", "c", "d"))
	c.isolateNodes("witness-1")
	c.runFor(2 * time.Second)
	require.Zero(t, getVersionAfterReports("a", "b", "c", "d", "e"))
	c.isolateNodes()
	require.EqualValues(t, directory.LatestVersion, getVersionAfterReports("a", "b", "c", "d", "e"))
}
