package nonblocking

import "golang.org/x/sys/unix"

func receiveBytes(descriptor uintptr, buffer []byte) (int, error) {
	return unix.Read(int(descriptor), buffer)
}

func sendBytes(descriptor uintptr, data []byte) (int, error) {
	return unix.Write(int(descriptor), data)
}
