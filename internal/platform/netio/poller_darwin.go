package netio

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Poller reports which of many detached sockets have input. One goroutine calls
// Wait; any may call the other methods.
type Poller struct {
	queue       waitable
	events      [MaxEventCount]unix.Kevent_t
	descriptors []int
}

// NewPoller returns a Poller with no sockets.
func NewPoller() (*Poller, error) {
	queue, err := newWaitable(unix.Kqueue())
	return &Poller{queue: queue}, err
}

// Add makes Wait return descriptor whenever it has input or has been shut down.
func (p *Poller) Add(descriptor int) error { return p.changeFilter(descriptor, unix.EV_ADD) }

// Remove reverses Add.
func (p *Poller) Remove(descriptor int) error { return p.changeFilter(descriptor, unix.EV_DELETE) }

func (p *Poller) changeFilter(descriptor, flags int) error {
	changes := make([]unix.Kevent_t, 1)
	unix.SetKevent(&changes[0], descriptor, unix.EVFILT_READ, flags)
	_, err := unix.Kevent(p.queue.descriptor, changes, nil, nil)
	return err
}

// Wait returns at least one readable descriptor, in a slice that it reuses.
func (p *Poller) Wait() (descriptors []int, err error) {
	p.descriptors = p.descriptors[:0]
	waitErr := p.queue.raw.Read(func(queue uintptr) (isDone bool) {
		var count int
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			count, err = unix.Kevent(int(queue), nil, p.events[:], &unix.Timespec{})
		}
		for _, event := range p.events[:max(count, 0)] {
			p.descriptors = append(p.descriptors, int(event.Ident))
		}
		return count != 0
	})
	return p.descriptors, errors.Join(waitErr, err)
}

// Interrupt makes Wait fail from now on.
func (p *Poller) Interrupt() { _ = p.queue.file.Close() }

// Close releases the Poller. No other call may be in progress.
func (p *Poller) Close() { p.Interrupt() }

// Disarm does nothing on Darwin, where input always wakes a thread.
func (*Poller) Disarm() {}
