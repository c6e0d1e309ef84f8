package electionset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startRemoteFleet has a local instance that lists 12 elections, and a remote one of a higher priority that lists 8 of them.
func startRemoteFleet(t *testing.T) (f *fleet, remote *instance) {
	f, elections := startFleet(t, 1, 12)
	remote = f.addInstances(1, elections[:8])
	remote.isRemote, remote.poll.Priority = true, 1
	f.runFor(settleTime)
	return f, remote
}

func (f *fleet) expireSilentInstance(i *instance) {
	i.isFrozen = true
	f.runFor(settleTime)
	f.removeInstance(i)
	f.runFor(time.Second)
}

func TestIsolatedOwnerGivesNoElectionToALowerRank(t *testing.T) {
	f, remote := startRemoteFleet(t)
	require.Equal(t, []int{4, 8}, f.listLoads())
	f.isolatedAt = f.now
	f.expireSilentInstance(remote)
	require.Equal(t, []int{4}, f.listLoads())

	f.isolatedAt = 0
	f.runFor(time.Second)
	require.Equal(t, []int{12}, f.listLoads(), "the remote instance has failed, since the lease is renewed")
}

func TestSilentInstanceIsReplacedUnlessItIsCutOffAndOutranks(t *testing.T) {
	for name, configure := range map[string]func(*fleet, *instance){
		"the lease is renewed":  func(f *fleet, _ *instance) { f.isolatedAt = 0 },
		"the instance is local": func(_ *fleet, i *instance) { i.isRemote = false },
		"the ranks are equal":   func(f *fleet, _ *instance) { f.addInstances(1, listElections(12)).poll.Priority = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f, silent := startRemoteFleet(t)
			f.isolatedAt = f.now
			configure(f, silent)
			f.runFor(settleTime)
			f.expireSilentInstance(silent)
			require.Zero(t, f.countQueuesShorterThan(1))
		})
	}
}
