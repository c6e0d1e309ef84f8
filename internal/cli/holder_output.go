package cli

import (
	"bytes"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// fullOutputTimeout bounds a write to a pipe, socket or terminal that has no room.
	fullOutputTimeout = 100 * time.Millisecond
	// outputTimeout bounds any other write, such as one to a stalled file system.
	outputTimeout = 5 * time.Second
)

// timeoutWriter is the output of a process whose release or exit must not wait for
// a reader. A write that fails with os.ErrDeadlineExceeded continues in the background.
type timeoutWriter struct{ file *os.File }

func (w timeoutWriter) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	result := make(chan error, 1)
	go func() {
		_, err := w.file.Write(data)
		result <- err
	}()
	for range outputTimeout / fullOutputTimeout {
		select {
		case err := <-result:
			if err != nil {
				return 0, err
			}
			return len(data), nil
		case <-time.After(fullOutputTimeout):
		}
		if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(w.file.Fd()), Events: unix.POLLOUT}}, 0); err == nil && readyCount == 0 {
			break
		}
	}
	return 0, os.ErrDeadlineExceeded
}
