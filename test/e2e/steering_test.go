package e2e

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// steeredClient records the addresses of its first and its latest dial.
type steeredClient struct {
	*client.Session
	connection   *client.Client
	address      atomic.Value
	firstAddress string
}

func (c *testCluster) newSteeredClient(target, hostID string) *steeredClient {
	config, err := c.GetClientConfig(target)
	require.NoError(c.t, err)
	steered := &steeredClient{}
	config.HostID, config.OnlyListedEndpoints = hostID, false
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if steered.address.Swap(address) == nil {
			steered.firstAddress = address
		}
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}
	steered.connection, err = client.Connect(c.ctx, config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { steered.connection.Close() })
	steered.Session, err = steered.connection.NewSession()
	require.NoError(c.t, err)
	return steered
}

func TestClientsAndLeadershipLeaveAnImpairedMachine(t *testing.T) {
	t.Parallel()
	const impaired, path = "us-east-1", usEast + "/book"
	for name, impair := range map[string]func(*testCluster) error{
		"slow": func(c *testCluster) error {
			return c.Slow(impaired, "", wanproxy.Conditions{Delay: 60 * time.Millisecond})
		},
		"cut off": func(c *testCluster) error { return c.Partition(impaired) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateSites: map[string]string{impaired: usEast}})
			c.newCLI(usEast).runCommand("member", "transfer-leadership", "--group", usEast, impaired)
			holder, first, second := c.newSteeredClient(impaired, "a"), c.newSteeredClient(impaired, "b"), c.newSteeredClient("us-east-2", "c")
			grant, err := holder.Acquire(c.ctx, path)
			require.NoError(t, err)
			firstResult := c.startAcquire(first.Session, path)
			c.waitForWaiterCount(path, 1)
			secondResult := c.startAcquire(second.Session, path)
			c.waitForWaiterCount(path, 2)

			require.NoError(t, impair(c))
			waitUntil(t, func(t *assert.CollectT) {
				require.NotContains(t, []any{holder.address.Load(), first.address.Load()}, c.getNode(impaired).ClientAddress)
				require.NotEqual(t, impaired, c.findLeader(usEast))
				require.Greater(t, grant.Remaining(), client.DefaultTTL*9/10, "the grant is renewed through the new gateway")
			})
			require.NoError(t, grant.Release(c.ctx))
			require.NoError(t, (<-firstResult).requireGrant(t).Release(c.ctx))
			require.NoError(t, (<-secondResult).requireGrant(t).Release(c.ctx))
		})
	}
}

func TestClientsOfAHostShareAGateway(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	addresses := map[any]bool{}
	for index := range 40 {
		hostID := fmt.Sprint("host", index)
		address := c.newSteeredClient(usEast, hostID).firstAddress
		require.Equal(t, address, c.newSteeredClient(usEast, hostID).firstAddress)
		addresses[address] = true
	}
	require.Len(t, addresses, 3)
}

func TestGatewayThatNoClientListsGetsTraffic(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	ctx, cancel := context.WithCancel(c.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var clients []*steeredClient
	for index := range 30 {
		steered := c.newSteeredClient("us-east-1", fmt.Sprint("host", index))
		clients = append(clients, steered)
		readers.Go(func() {
			for ticks := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-ticks {
				if _, err := steered.connection.Get(ctx, usEast+"/book"); ctx.Err() == nil {
					assert.NoError(t, err)
				}
			}
		})
	}
	waitUntil(t, func(t *assert.CollectT) {
		addresses := map[any]bool{}
		for _, steered := range clients {
			addresses[steered.address.Load()] = true
		}
		require.Greater(t, len(addresses), 1)
	})
}
