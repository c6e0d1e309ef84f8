package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

// datagramRelay stands between the clients of this process and one gateway, with TCP and UDP on one port.
type datagramRelay struct {
	address string
	// faultPercent of the datagrams are dropped, and as many are sent again later.
	faultPercent atomic.Int64
	// requestCount and responseCount include the dropped datagrams, and no probe.
	requestCount, responseCount atomic.Int64
	clientAddress               atomic.Pointer[netip.AddrPort]
}

func startDatagramRelay(c *testCluster, gatewayAddress string) *datagramRelay {
	t, ports := c.t, &devcluster.PortAllocator{}
	t.Cleanup(ports.ReleaseBlocks)
	address, err := ports.AllocateAddress(c.ctx)
	require.NoError(t, err)
	network := wanproxy.NewNetwork(func(_, _ string) time.Duration { return 0 })
	t.Cleanup(network.Close)
	_, err = network.AddRoute(wanproxy.Route{From: "client", To: "gateway", ListenAddress: address, TargetAddress: gatewayAddress})
	require.NoError(t, err)
	front, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	require.NoError(t, err)
	t.Cleanup(func() { front.Close() })
	back, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { back.Close() })

	r, gateway := &datagramRelay{address: address}, netip.MustParseAddrPort(gatewayAddress)
	go r.forwardDatagrams(front, back, &r.requestCount, func(sender netip.AddrPort) netip.AddrPort {
		r.clientAddress.Store(&sender)
		return gateway
	})
	go r.forwardDatagrams(back, front, &r.responseCount, func(netip.AddrPort) netip.AddrPort { return *r.clientAddress.Load() })
	return r
}

func (r *datagramRelay) forwardDatagrams(from, to *net.UDPConn, count *atomic.Int64, selectTarget func(sender netip.AddrPort) netip.AddrPort) {
	for buffer := make([]byte, multipath.MaxDatagramSize); ; {
		size, sender, err := from.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if size > multipath.MaxDatagramSize-multipath.MaxItemsSize {
			count.Add(1)
		}
		datagram, target := slices.Clone(buffer[:size]), selectTarget(sender)
		send := func() { _, _ = to.WriteToUDPAddrPort(datagram, target) }
		if rand.Int64N(100) >= r.faultPercent.Load() {
			send()
		}
		if percent := r.faultPercent.Load(); percent < 100 && rand.Int64N(100) < percent {
			time.AfterFunc(rand.N(10*time.Millisecond), send)
		}
	}
}

func (r *datagramRelay) connect(c *testCluster, onlyTCP bool) *client.Session {
	config, err := c.GetClientConfig(usEast)
	require.NoError(c.t, err)
	config.Endpoints, config.OnlyListedEndpoints, config.OnlyTCP = []string{r.address}, true, onlyTCP
	connection, err := client.Connect(c.ctx, config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	session, err := connection.NewSession()
	require.NoError(c.t, err)
	return session
}

// runCycles has each of sessions acquire and release one contended lock and one of its own, until isDone.
func runCycles(c *testCluster, sessions []*client.Session, isDone func(cycleCount int) bool) {
	var workers sync.WaitGroup
	var checker grantChecker
	for index, session := range sessions {
		workers.Go(func() {
			for cycleCount := 0; !isDone(cycleCount) && assert.NoError(c.t, c.ctx.Err()); cycleCount++ {
				for _, path := range []string{"us-east/contended", fmt.Sprint("us-east/own-", index)} {
					grant, err := session.Acquire(c.ctx, path)
					if !assert.NoError(c.t, err) {
						return
					}
					if path == "us-east/contended" {
						checker.recordGrant(c.t, grant)
					}
					assert.NoError(c.t, grant.Release(c.ctx))
				}
			}
		})
	}
	workers.Wait()
}

func TestLocksSurviveLossyAndBlockedDatagrams(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	node := c.Config().ListReplicas(usEast)[0]
	relay := startDatagramRelay(c, c.getNode(node).ClientAddress)
	runBriefly := func(sessions ...*client.Session) {
		runCycles(c, sessions, func(cycleCount int) bool { return cycleCount == 20 })
	}
	runUntilDatagramsAreUsed := func(sessions []*client.Session) {
		expectedCount := relay.responseCount.Load() + 100
		runCycles(c, sessions, func(int) bool { return relay.responseCount.Load() >= expectedCount })
	}

	runBriefly(relay.connect(c, true))
	require.Nil(t, relay.clientAddress.Load(), "OnlyTCP sends no datagram")

	relay.faultPercent.Store(100)
	sessions := []*client.Session{relay.connect(c, false), relay.connect(c, false), relay.connect(c, false)}
	runBriefly(sessions...)
	require.Zero(t, relay.requestCount.Load(), "no request takes an unconfirmed path")

	for _, faultPercent := range []int64{100, 20} {
		relay.faultPercent.Store(0)
		runUntilDatagramsAreUsed(sessions)
		relay.faultPercent.Store(faultPercent)
		runBriefly(sessions...)
	}
	relay.faultPercent.Store(0)
	runUntilDatagramsAreUsed(sessions)

	status, err := c.GetNodeStatus(c.ctx, node, meridianv1.Role_ROLE_GATEWAY)
	require.NoError(t, err)
	for _, name := range []string{"gateway_datagrams_received", "gateway_datagrams_sent", "gateway_datagrams_lost"} {
		require.Positive(t, status.Counters[name], name)
	}

	c.runStep("slow callback delays no other client of its socket", func(t *testing.T, c *testCluster) {
		entered := make(chan struct{})
		sessions[0].TryAcquireAsync(c.ctx, "us-east/slow", func(*client.Grant, error) {
			close(entered)
			<-t.Context().Done()
		})
		<-entered
		runUntilDatagramsAreUsed(sessions[1:])
	})
}
