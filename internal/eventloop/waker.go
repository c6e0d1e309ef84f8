package eventloop

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// waker is a pipe that ends a loop's sleep. Each sleep causes at most one write, and
// a read follows only a report of input, so no call blocks or fails. os.Pipe would
// also wake Go's network poller.
type waker struct{ readDescriptor, writeDescriptor int }

func (w *waker) open() error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	ends := []int{-1, -1}
	err := unix.Pipe(ends)
	w.readDescriptor, w.writeDescriptor = ends[0], ends[1]
	unix.CloseOnExec(w.readDescriptor)
	unix.CloseOnExec(w.writeDescriptor)
	return err
}

func (w *waker) wake() { _, _ = unix.Write(w.writeDescriptor, []byte{0}) }

// HandleInput implements Handler.
func (w *waker) HandleInput() { _, _ = unix.Read(w.readDescriptor, make([]byte, 16)) }

func (w *waker) close() { _, _ = unix.Close(w.readDescriptor), unix.Close(w.writeDescriptor) }
