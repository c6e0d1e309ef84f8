package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCongestionControlFollowsPacketLoss(t *testing.T) {
	const initialControl = "reno"
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(descriptor)) }()
	for _, control := range []string{lossTolerantControl, initialControl} {
		if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, control); err != nil {
			t.Skipf("congestion control %q is unavailable: %v", control, err)
		}
	}

	var selector congestionSelector
	for _, step := range []struct {
		retransmissionCount, packetCount uint32
		expectedControl                  string
	}{
		{2, 1000, initialControl},
		{4, 1100, initialControl},
		{5, 1200, lossTolerantControl},
		{8, 1300, lossTolerantControl},
		{9, 2299, lossTolerantControl},
		{9, 2300, initialControl},
	} {
		selector.selectControl(descriptor, &unix.TCPInfo{Total_retrans: step.retransmissionCount, Data_segs_out: step.packetCount})
		control, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		require.Equal(t, step.expectedControl, control, step)
	}
}

func TestOnlyALossTolerantDefaultIsReplaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()

	for defaultControl, expectedControls := range map[string][]string{"reno": {"reno"}, lossTolerantControl: {"cubic", "reno"}} {
		controlSocket(socket, func(descriptor int) {
			err = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, defaultControl)
		})
		if err != nil {
			t.Skipf("congestion control %q is unavailable: %v", defaultControl, err)
		}
		new(congestionSelector).initializeSocket(socket)
		var control string
		controlSocket(socket, func(descriptor int) {
			control, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
		require.NoError(t, err)
		require.Contains(t, expectedControls, control)
	}
}
