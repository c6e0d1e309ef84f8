package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestUpgradeWaitsForEveryVoterAndGroup(t *testing.T) {
	c := startCluster(t)
	c.returnToVersion1("a", "b", "c", "d", "e")
	require.Zero(t, c.getVersionAfterReports("a", "b", "c", "d"))
	c.isolateNodes("witness-1")
	c.runFor(2 * time.Second)
	require.Zero(t, c.getVersionAfterReports("a", "b", "c", "d", "e"))
	c.isolateNodes()
	// The next step follows the round of reports, which these groups never answer.
	require.EqualValues(t, directory.RecoveryVersion, c.getVersionAfterReports("a", "b", "c", "d", "e"))
}

func TestLatestFormatRegistersNoOutdatedGroup(t *testing.T) {
	c := newCluster(t)
	c.runUntil(time.Minute, func() bool { return c.findLeader() != nil && c.findLeader().voter.Directory().GetLogId() != 0 })
	c.runUntil(time.Minute, func() bool { return !c.sendRecoveryReports() })
	getLogIDAfterRegistration := func(formatVersion uint32) uint64 {
		c.sendRegistration("a", 7, formatVersion)
		c.runFor(time.Second)
		return directory.FindGroup(c.findLeader().voter.Directory(), "a").LogId
	}
	require.Zero(t, getLogIDAfterRegistration(0))
	require.Zero(t, getLogIDAfterRegistration(6))
	require.EqualValues(t, 7, getLogIDAfterRegistration(7))
}

func (c *testCluster) getVersionAfterReports(groups ...string) uint32 {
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

// returnToVersion1 gives every voter a log of format version 1, and makes groups forget their directories.
func (c *testCluster) returnToVersion1(groups ...string) {
	current := c.findLeader().voter.Directory().CloneVT()
	state := &delegation.State{Version: 1, Directory: &meridianv1.Directory{
		Index: 1, DurationMs: current.DurationMs, LongestDurationMs: current.LongestDurationMs,
		Voters: current.Voters, Groups: current.Groups, Namespaces: current.Namespaces,
	}}
	for _, lease := range directory.IterateLeases(state.Directory) {
		if lease.Terms != nil {
			lease.Terms.Regions, lease.Terms.Voters = nil, append([]string{"voter-a", "voter-b", "voter-c", "voter-d", "voter-e"}, lease.Terms.Voters...)
		}
	}
	for _, name := range groups {
		c.nodes[name].follower = directory.NewFollower(c.nodes[name])
	}
	c.initializeVoters(state)
}

// initializeVoters gives every voter a new log that starts from state.
func (c *testCluster) initializeVoters(state *delegation.State) {
	snapshot, err := delegation.EncodeState(state)
	require.NoError(c.t, err)
	clear(c.inFlight)
	for _, name := range c.config.ListVoters() {
		fs, identity := vfs.NewMemory(), storage.Identity{Cluster: c.config.Cluster, Group: groupName, Node: name}
		require.NoError(c.t, replication.Initialize(fs, "/data/"+groupName, identity, c.config.ListVoters(), snapshot))
		c.nodes[name].startVoter(fs)
	}
	c.runUntil(time.Minute, func() bool { return c.findLeader() != nil })
	c.runFor(time.Second)
}

// startRolledBackCluster returns voters that have all rebooted with a log of format version 1.
// Only group e, which is cut off, still has a directory of version 2.
func startRolledBackCluster(t *testing.T) *testCluster {
	c := startCluster(t)
	c.returnToVersion1("a", "b", "c", "d", "e")
	require.NotZero(t, c.getVersionAfterReports("a", "b", "c", "d", "e"))
	c.isolateNodes("e")
	c.returnToVersion1("a", "b", "c", "d")
	for _, name := range c.config.ListVoters() {
		fs := c.nodes[name].fs.Clone()
		fs.Crash(c.random)
		c.nodes[name].startVoter(fs)
	}
	c.runUntil(time.Minute, func() bool { return c.findLeader() != nil })
	return c
}

func TestUnprovenVersion1LogChangesNothingUntilItIsVerified(t *testing.T) {
	c := startRolledBackCluster(t)
	voter := c.findLeader().voter
	expected := voter.Directory()
	c.runFor(30 * time.Second) // Longer than the takeover of group e.
	require.Same(t, expected, voter.Directory())
	require.False(t, voter.acceptor.IsCaughtUp())

	c.isolateNodes()
	c.runUntil(time.Minute, func() bool { return voter.Directory().Recovery.GetVerifying() })
	require.False(t, voter.acceptor.IsCaughtUp())
}
