package httpapi_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func TestAppliedReloadIsNotReportedAsRejected(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	edited := *c.config
	edited.Access, edited.Nodes = edited.Access[:1], slices.Clone(edited.Nodes)
	edited.Nodes[0].AdditionalGroups = []string{"east-b"}
	require.NoError(t, os.WriteFile(regional.GetStoreDirectory(&edited.Nodes[0], "east-b"), nil, 0o600))
	require.NoError(t, c.servers[0].Reload(&edited))
	worker := c.connect("worker", 0)
	polltest.WaitUntil(t, testTimeout, func() bool {
		_, err := worker.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		return err != nil
	})
}

func TestDeletedStoreOfAnAdditionalGroupStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	edited := *c.config
	edited.Nodes = slices.Clone(edited.Nodes)
	edited.Nodes[0].AdditionalGroups = []string{"east-b"}
	require.NoError(t, c.servers[0].Reload(&edited))
	require.NoError(t, os.RemoveAll(regional.GetStoreDirectory(&edited.Nodes[0], "east-b")))
	select {
	case <-c.servers[0].Failed():
		t.Fatal("the whole server stopped")
	case <-time.After(3 * time.Second):
	}
	polltest.WaitUntil(t, testTimeout, func() bool {
		require.NoError(t, c.servers[0].Reload(&edited)) // It creates a store only if the replica has stopped.
		_, err := os.Stat(regional.GetStoreDirectory(&edited.Nodes[0], "east-b"))
		return err == nil
	})
}
