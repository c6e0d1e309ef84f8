package netio

import (
	"github.com/cinderholt/meridian/internal/platform/experiment"
	"unsafe"

	"golang.org/x/sys/unix"
)

func receiveBytes(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer)
}

var usesCubic [65536]bool

func receiveWithFlags(descriptor int, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_DONTWAIT|flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// receiveHolding leaves one byte in the socket, because Linux acknowledges at once when a read empties it.
func (s *DetachedSocket) receiveHolding(buffer []byte) error {
	count, err := receiveWithFlags(s.descriptor, buffer, unix.MSG_PEEK)
	if err == unix.EAGAIN {
		return nil
	} else if err != nil {
		return err
	} else if count <= s.held {
		return unix.ECONNRESET
	}
	s.unread = buffer[s.held:count]
	held := 0
	if experiment.HoldsByte.Load() {
		held = 1
	}
	_, _ = receiveWithFlags(s.descriptor, buffer[:count-held], unix.MSG_TRUNC)
	if held != s.held {
		s.held = held
		_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, held+1)
	}
	if held == 1 {
		delayAcknowledgements(uintptr(s.descriptor))
	}
	return nil
}

func sendBytes(descriptor uintptr, data []byte) (int, error) {
	if expected := experiment.UsesCubic.Load(); usesCubic[descriptor] != expected {
		usesCubic[descriptor] = expected
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, map[bool]string{true: "cubic", false: "bbr"}[expected])
	}
	return transferBytes(unix.SYS_SENDTO, descriptor, data)
}

// transferBytes makes a raw system call, which MSG_DONTWAIT keeps from blocking.
// An ordinary one wakes the runtime's monitor thread if the process was idle.
func transferBytes(call, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(call, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// delayAcknowledgements ignores a failure, which costs only a packet.
func delayAcknowledgements(descriptor uintptr) {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}
