package kubelock_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/clients/kubelock"
)

func TestLeaderStopsBeforeItsClosedClientFreesTheLock(t *testing.T) {
	t.Parallel()
	path := createElection(t, "default")
	leader := newCandidate(t, path, kubelock.Options{Identity: "leader"})
	leader.startElector(leader.newConfig())
	receiveValue(t, leader.started)
	standby, _ := startStandby(t, path, kubelock.Options{Identity: "standby"}, 1)
	go leader.connection.Close()
	requireSuccession(t, leader, standby)
	require.NoError(t, leader.lock.Close(t.Context()))
}
