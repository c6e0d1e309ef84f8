package devcluster

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// DefaultBasePort is the base port of `meridian dev`.
	DefaultBasePort = 7400

	loopbackHost = "127.0.0.1"
	// Automatic ports are below the kernel's ephemeral range, so that no outgoing
	// connection takes the port of a stopped node.
	firstAutomaticPort = 10240
	portBlockSize      = 64
	portBlockCount     = (32768 - firstAutomaticPort) / portBlockSize
)

// PortAllocator assigns consecutive ports from basePort. If basePort is 0, it
// reserves blocks of ports instead, by listening on the first port of each: the
// kernel makes that exclusive across processes, and ends it with the process.
type PortAllocator struct {
	basePort     int
	nextPort     int
	blockEnd     int
	reservations []net.Listener
}

// AllocateAddress returns a loopback address that a server can listen on.
func (a *PortAllocator) AllocateAddress(ctx context.Context) (string, error) {
	if a.basePort == 0 {
		return a.allocateAutomaticAddress()
	}
	port := max(a.nextPort, a.basePort)
	a.nextPort = port + 1
	if port > math.MaxUint16 {
		return "", fmt.Errorf("base port (%d) is too high: the cluster's ports would exceed %d", a.basePort, math.MaxUint16)
	}
	if err := retryUntilSuccess(ctx, releaseTimeout, func(context.Context) error { return probePort(port) }); err != nil {
		return "", fmt.Errorf("port %d, in the range from base port %d, is not available (%w): free it, or use another --base-port", port, a.basePort, err)
	}
	return formatAddress(port), nil
}

func (a *PortAllocator) allocateAutomaticAddress() (string, error) {
	for {
		if a.nextPort == a.blockEnd {
			if err := a.reserveBlock(); err != nil {
				return "", err
			}
		}
		port := a.nextPort
		a.nextPort++
		if probePort(port) == nil {
			return formatAddress(port), nil
		}
	}
}

func (a *PortAllocator) reserveBlock() (err error) {
	for _, block := range rand.Perm(portBlockCount) {
		port := firstAutomaticPort + block*portBlockSize
		var listener net.Listener
		if listener, err = net.Listen("tcp", formatAddress(port)); err == nil {
			a.reservations = append(a.reservations, listener)
			a.nextPort, a.blockEnd = port+1, port+portBlockSize
			return nil
		}
	}
	return fmt.Errorf("none of the %d port blocks from port %d is free: %w", portBlockCount, firstAutomaticPort, err)
}

// ReleaseBlocks lets other allocators use the reserved ports.
func (a *PortAllocator) ReleaseBlocks() {
	for _, listener := range a.reservations {
		listener.Close()
	}
}

// probePort checks that a server could listen on port. It binds without
// listening, so that a copy of the socket in a concurrently forked child does
// not make the port busy.
func probePort(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	unix.CloseOnExec(socket)
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: [4]byte(net.ParseIP(loopbackHost).To4())})
}

func formatAddress(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }
