// Package relaytest puts a faulty UDP path, and a sound TCP path on the same port, in front of a gateway.
package relaytest

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

// Relay serves one UDP socket of clients at a time.
type Relay struct {
	Address string
	// FaultPercent of the datagrams are dropped. Unless that is all, as many are sent again later.
	FaultPercent atomic.Int64
	// RequestCount and ResponseCount include the dropped datagrams, and no probe.
	RequestCount, ResponseCount atomic.Int64
	// ClientAddress is nil until the first datagram.
	ClientAddress atomic.Pointer[netip.AddrPort]
}

// Start returns a relay that runs until t ends.
func Start(t *testing.T, gatewayAddress string) *Relay {
	ports := &devcluster.PortAllocator{}
	t.Cleanup(ports.ReleaseBlocks)
	address, err := ports.AllocateAddress(t.Context())
	require.NoError(t, err)
	network := wanproxy.NewNetwork(func(_, _ string) time.Duration { return 0 })
	t.Cleanup(network.Close)
	_, err = network.AddRoute(wanproxy.Route{From: "client", To: "gateway", ListenAddress: address, TargetAddress: gatewayAddress})
	require.NoError(t, err)
	front, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	require.NoError(t, err)
	t.Cleanup(func() { front.Close() })
	back, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(gatewayAddress)))
	require.NoError(t, err)
	t.Cleanup(func() { back.Close() })

	r := &Relay{Address: address}
	go r.forwardDatagrams(front, &r.RequestCount, &r.ClientAddress, func(datagram []byte) { _, _ = back.Write(datagram) })
	go r.forwardDatagrams(back, &r.ResponseCount, new(atomic.Pointer[netip.AddrPort]), func(datagram []byte) {
		_, _ = front.WriteToUDPAddrPort(datagram, *r.ClientAddress.Load())
	})
	return r
}

func (r *Relay) forwardDatagrams(source *net.UDPConn, count *atomic.Int64, lastSender *atomic.Pointer[netip.AddrPort], send func(datagram []byte)) {
	for buffer := make([]byte, multipath.MaxDatagramSize); ; {
		size, sender, err := source.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		if lastSender.Store(&sender); size > multipath.MaxDatagramSize-multipath.MaxItemsSize {
			count.Add(1)
		}
		datagram, percent := slices.Clone(buffer[:size]), r.FaultPercent.Load()
		if rand.Int64N(100) >= percent {
			send(datagram)
		}
		if percent < 100 && rand.Int64N(100) < percent {
			time.AfterFunc(rand.N(10*time.Millisecond), func() { send(datagram) })
		}
	}
}
