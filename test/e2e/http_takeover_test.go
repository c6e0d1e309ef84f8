package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestHTTPHolderAndWaitingCallOutlastAFastTakeover(t *testing.T) {
	const namespace, ttl = "books", 20 * time.Second
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: config.Timing{DelegationDuration: 4 * time.Second}})
	operator, service := c.newCLI(saEast), c.newHTTPService(saEast)
	operator.runCommand("namespace", "create", namespace, "--region", usEast, "--policy", "fast", "--max-ttl", ttl.String(), "--failover", euCentral)
	waitUntil(t, func(t *assert.CollectT) {
		require.Equal(t, euCentral, operator.getNamespace(namespace).DescribeSecondary())
	})
	openSession := func() string {
		opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: namespace, TtlMs: clock.ToMilliseconds(ttl)})
		require.NoError(t, err)
		return opened.Session
	}

	local, waiter, holder := c.acquireLock(usEast, namespace+"/local"), openSession(), openSession()
	waitResult := make(chan error, 1)
	var granted *meridianv1.AcquireResponse
	go func() {
		var err error
		granted, err = service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: waiter, Lock: namespace + "/local", AcquireId: 1, WaitMs: 60_000})
		waitResult <- err
	}()
	c.waitForWaiterCount(namespace+"/local", 1)
	// This answer follows the waiter's, which waits for the secondary too.
	acquire := &meridianv1.AcquireRequest{Session: holder, Lock: namespace + "/remote", AcquireId: 1}
	held, err := service.Acquire(c.ctx, acquire)
	require.NoError(t, err)
	require.Greater(t, clock.FromMilliseconds(held.ValidityMs), ttl/2)

	require.NoError(t, c.Partition(usEast))
	require.NoError(t, receiveValue(t, waitResult))
	require.Greater(t, granted.Token, local.Token())
	require.False(t, local.Valid())
	repeated, err := service.Acquire(c.ctx, acquire)
	require.NoError(t, err)
	require.Equal(t, held.Token, repeated.Token)
	_, err = service.Release(c.ctx, &meridianv1.ReleaseRequest{Session: holder, Lock: acquire.Lock, Token: held.Token})
	require.NoError(t, err)
	require.False(t, operator.getLock(acquire.Lock).Held)
}
