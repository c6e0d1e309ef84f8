package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller reports which descriptors have input. One goroutine calls wait; any may
// call add and remove.
type poller struct {
	descriptor int
	events     [maxEventCount]unix.EpollEvent
}

func (p *poller) open() (err error) {
	p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return err
}

func (p *poller) add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

func (p *poller) remove(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// wait appends the readable descriptors to ready. A signal ends it early.
//
// With a timeout it makes a raw system call, so the goroutine keeps its thread and
// its processor. The runtime sees a computation, and preempts it with a signal.
func (p *poller) wait(ready []int, timeout time.Duration) ([]int, error) {
	var count uintptr
	var errno unix.Errno
	if timeout == noTimeout {
		count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), uintptr(eventCount), ^uintptr(0), 0, 0)
	} else {
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), uintptr(eventCount), uintptr(timeout.Milliseconds()), 0, 0)
	}
	if errno != 0 {
		return ready, errno
	}
	for _, event := range p.events[:count] {
		ready = append(ready, int(event.Fd))
	}
	return ready, nil
}

// yieldThread lets any other runnable thread have this CPU.
func yieldThread() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
