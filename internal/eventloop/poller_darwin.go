package eventloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// poller reports which descriptors have input. One goroutine calls wait; any may
// call add and remove.
type poller struct {
	descriptor int
	events     [maxEventCount]unix.Kevent_t
}

func (p *poller) open() (err error) {
	p.descriptor, err = unix.Kqueue()
	return err
}

func (p *poller) add(descriptor int) error    { return p.changeFilter(descriptor, unix.EV_ADD) }
func (p *poller) remove(descriptor int) error { return p.changeFilter(descriptor, unix.EV_DELETE) }

func (p *poller) changeFilter(descriptor, flags int) error {
	changes := make([]unix.Kevent_t, 1)
	unix.SetKevent(&changes[0], descriptor, unix.EVFILT_READ, flags)
	_, err := unix.Kevent(p.descriptor, changes, nil, nil)
	return err
}

// wait appends the readable descriptors to ready. A signal ends it early.
func (p *poller) wait(ready []int, timeout time.Duration) ([]int, error) {
	var limit *unix.Timespec
	if timeout != noTimeout {
		limit = new(unix.NsecToTimespec(int64(timeout)))
	}
	count, err := unix.Kevent(p.descriptor, nil, p.events[:], limit)
	for _, event := range p.events[:max(count, 0)] {
		ready = append(ready, int(event.Ident))
	}
	return ready, err
}

// yieldThread yields only to other goroutines, because package unix has no
// sched_yield for macOS.
func yieldThread() { runtime.Gosched() }
