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
