package netio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func receiveBytes(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer)
}

func sendBytes(descriptor uintptr, data []byte) (int, error) {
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

func countUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}
