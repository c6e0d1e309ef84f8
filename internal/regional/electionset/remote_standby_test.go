package electionset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// startRegionalFleet has three local members in the preferred region, one in the secondary's region, and one in a third.
func startRegionalFleet(t *testing.T, keepsRemoteSessions bool) *fleet {
	f := newFleet(t)
	f.keepsRemoteSessions = keepsRemoteSessions
	f.addInstances(5, listElections(60))
	for index, i := range f.instances {
		i.poll.InPreferredRegion, i.isRemote, i.isInSecondaryRegion = index < 3, index >= 3, index == 3
	}
	f.runFor(settleTime)
	return f
}

func requireRemoteStandby(t *testing.T, f *fleet, expected *instance) {
	t.Helper()
	for name, queue := range f.queues {
		require.Len(t, queue, 3, name)
		require.False(t, queue[0].isRemote || queue[1].isRemote, name)
		require.Same(t, expected, queue[2], name)
	}
}

func TestRemoteStandbyQueuesBehindTheLocalOne(t *testing.T) {
	f := startRegionalFleet(t, true)
	near, far := f.instances[3], f.instances[4]
	requireRemoteStandby(t, f, near)
	require.Less(t, len(f.registry.sets.Values()[0].pending), 2, "settled elections stay pending")

	f.removeInstance(f.instances[0])
	f.runFor(settleTime)
	requireRemoteStandby(t, f, near)
	require.Equal(t, []int{30, 30, 0, 0}, f.listLoads())

	near.isInSecondaryRegion, far.isInSecondaryRegion = false, true
	f.runFor(settleTime)
	requireRemoteStandby(t, f, far)

	f.removeInstance(far)
	f.runFor(settleTime)
	requireRemoteStandby(t, f, near)
}

func TestRemoteStandbyNeedsASecondaryAndTwoLocalCampaigners(t *testing.T) {
	f := startRegionalFleet(t, false)
	require.Equal(t, 60, f.countQueuesShorterThan(3))

	f.keepsRemoteSessions = true
	for _, i := range f.instances {
		i.isRemote = i != f.instances[0]
	}
	f.runFor(settleTime)
	require.Equal(t, 60, f.countQueuesShorterThan(3))
}

func TestEveryElectionHasARemoteCampaigner(t *testing.T) {
	f := newFleet(t)
	f.keepsRemoteSessions = true
	f.addInstances(6, listElections(120))
	f.instances[4].isRemote, f.instances[5].isRemote = true, true
	f.runFor(settleTime)
	for name, queue := range f.queues {
		require.True(t, slices.ContainsFunc(queue, func(i *instance) bool { return i.isRemote }), name)
	}
	campaignCount := f.campaignCount
	f.registry = Registry{}
	f.runFor(settleTime)
	require.Equal(t, campaignCount, f.campaignCount, "a new planner chose other standbys")
}
