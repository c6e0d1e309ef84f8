package netio

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller reports which of many detached sockets have input. One goroutine calls
// Wait; any may call the other methods.
type Poller struct {
	// sockets is an epoll instance. It is a member of notifier, and wakes a thread while isArmed.
	sockets     int
	notifier    waitable
	events      [MaxEventCount]unix.EpollEvent
	descriptors []int
	isArmed     bool
}

// NewPoller returns a Poller with no sockets.
func NewPoller() (*Poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	notifier, err := newWaitable(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	p := &Poller{sockets: sockets, notifier: notifier}
	if err == nil {
		err = controlEpoll(notifier.descriptor, unix.EPOLL_CTL_ADD, sockets, unix.EPOLLIN|unix.EPOLLONESHOT)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func controlEpoll(instance, operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(instance), uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// Add makes Wait return descriptor whenever it has input or has been shut down.
func (p *Poller) Add(descriptor int) error {
	return controlEpoll(p.sockets, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN)
}

// Remove reverses Add.
func (p *Poller) Remove(descriptor int) error {
	return controlEpoll(p.sockets, unix.EPOLL_CTL_DEL, descriptor, 0)
}

// Wait returns at least one readable descriptor, in a slice that it reuses.
func (p *Poller) Wait() (descriptors []int, err error) {
	p.descriptors = p.descriptors[:0]
	waitErr := p.notifier.raw.Read(func(notifier uintptr) (isDone bool) {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets), uintptr(unsafe.Pointer(&p.events)), MaxEventCount, 0, 0, 0)
		if errno != 0 || count == 0 {
			err = controlEpoll(int(notifier), unix.EPOLL_CTL_MOD, p.sockets, unix.EPOLLIN|unix.EPOLLONESHOT)
			p.isArmed = true
			return err != nil
		}
		for _, event := range p.events[:count] {
			p.descriptors = append(p.descriptors, int(event.Fd))
		}
		return true
	})
	return p.descriptors, errors.Join(waitErr, err)
}

// Disarm keeps input from waking a thread until the next Wait, on whose goroutine it must run.
// EPOLLONESHOT does not do that, because nothing takes the event from notifier.
func (p *Poller) Disarm() {
	if p.isArmed {
		p.isArmed = false
		// A failure costs only wake-ups.
		_ = p.notifier.raw.Control(func(notifier uintptr) { _ = controlEpoll(int(notifier), unix.EPOLL_CTL_MOD, p.sockets, 0) })
	}
}

// Interrupt makes Wait fail from now on.
func (p *Poller) Interrupt() { _ = p.notifier.file.Close() }

// Close releases the Poller. No other call may be in progress.
func (p *Poller) Close() {
	p.Interrupt()
	_ = unix.Close(p.sockets)
}
