package transport

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// lossTolerantControl does not reduce its rate for each lost packet. It is used
	// only during loss, because every 10 s it limits a connection to four packets per
	// round trip, which raises the p99 of a healthy link (journal/lossy-links.md).
	lossTolerantControl = "bbr"
	// A connection is lossy if it has lossyRetransmissionCount retransmissions in
	// fewer than lossSampleSize packets.
	lossyRetransmissionCount = 3
	lossSampleSize           = 1000
)

// congestionSelector selects the TCP congestion control of one connection.
type congestionSelector struct {
	// These are the kernel's counters at the start of the sample.
	retransmissionCount, packetCount uint32
	isLossy                          bool
	// initialControl is set while isLossy is.
	initialControl string
}

// controlSocket ignores errors, as do its callers. The kernel may lack a congestion
// control or reserve it for privileged processes, and the connection works without it.
func controlSocket(socket net.Conn, control func(descriptor int)) {
	if raw, err := socket.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}

// initializeSocket replaces lossTolerantControl if that is the system's default.
func (*congestionSelector) initializeSocket(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		control, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if control == lossTolerantControl && unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// updateSocket reports whether a lossy sample has just ended.
func (s *congestionSelector) updateSocket(socket net.Conn) (hasNewLoss bool) {
	previousCount := s.retransmissionCount
	controlSocket(socket, func(descriptor int) {
		// An ordinary system call would wake the runtime's monitor thread for each ping.
		info, size := new(unix.TCPInfo), uint32(unix.SizeofTCPInfo)
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			s.selectControl(descriptor, info)
		}
	})
	return s.isLossy && s.retransmissionCount != previousCount
}

func (s *congestionSelector) selectControl(descriptor int, info *unix.TCPInfo) {
	isLossy := info.Total_retrans-s.retransmissionCount >= lossyRetransmissionCount
	if !isLossy && info.Data_segs_out-s.packetCount < lossSampleSize {
		return
	}
	if isLossy && !s.isLossy {
		s.initialControl, _ = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, lossTolerantControl)
	} else if !isLossy && s.isLossy {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, s.initialControl)
	}
	s.retransmissionCount, s.packetCount, s.isLossy = info.Total_retrans, info.Data_segs_out, isLossy
}

// shortenRetransmissionTimeout needs Linux 6.15. With the default of 200 ms, each lost
// retransmission stalls all of a gateway's requests for that long.
func shortenRetransmissionTimeout(socket net.Conn) {
	const microseconds = 20_000
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, microseconds)
	})
}
