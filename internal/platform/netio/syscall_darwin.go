package netio

import "golang.org/x/sys/unix"

func receiveBytes(descriptor uintptr, buffer []byte) (int, error) {
	return unix.Read(int(descriptor), buffer)
}

func sendBytes(descriptor uintptr, data []byte) (int, error) {
	return unix.Write(int(descriptor), data)
}

// delayAcknowledgements does nothing, because TCP_QUICKACK is specific to Linux.
func delayAcknowledgements(uintptr) {}

func countUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}
