package cli

import (
	"bytes"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// observeStdoutEnd calls closeCopies, and reports whether no process is left that can write to the former stdout.
func observeStdoutEnd(isPipe bool, closeCopies func()) bool {
	if isPipe {
		reader, err := unix.Open("/proc/self/fd/1", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		closeCopies()
		if err != nil {
			return false
		}
		defer unix.Close(reader)
		events := []unix.PollFd{{Fd: int32(reader)}}
		_, err = unix.Poll(events, 0)
		return err == nil && events[0].Revents&unix.POLLHUP != 0
	}
	// A socket cannot be opened again, and an epoll instance drops it when its last descriptor is closed.
	observer, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		defer unix.Close(observer)
		err = unix.EpollCtl(observer, unix.EPOLL_CTL_ADD, unix.Stdout, &unix.EpollEvent{})
	}
	isListed := func() bool {
		// A failed read lists nothing, so the caller requires the entry before the close.
		description, _ := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(observer))
		return bytes.Contains(description, []byte("tfd:"))
	}
	wasListed := err == nil && isListed()
	closeCopies()
	return wasListed && !isListed()
}
