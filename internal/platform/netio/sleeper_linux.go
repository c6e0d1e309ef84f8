package netio

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleeper blocks one goroutine on a timerfd. Each expiry of a Go timer also wakes the
// runtime's monitor thread (journal/agent-coalescing.md).
type Sleeper struct{ timer waitable }

// NewSleeper returns a Sleeper, which the caller must close.
func NewSleeper() (*Sleeper, error) {
	timer, err := newWaitable(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC))
	return &Sleeper{timer}, err
}

// Sleep returns after duration, which must be positive, or after Interrupt.
func (s *Sleeper) Sleep(duration time.Duration) {
	isArmed := false
	_ = s.timer.raw.Read(func(descriptor uintptr) (isDone bool) { // It fails after Interrupt.
		if isArmed {
			return true
		}
		// Setting the timer clears its previous expiry, so it needs no read.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		isArmed = true
		return errno != 0
	})
	_ = s.timer.file.SetReadDeadline(time.Time{})
}

// Interrupt ends the current Sleep, or else the next one.
func (s *Sleeper) Interrupt() { _ = s.timer.file.SetReadDeadline(time.Unix(1, 0)) }

// Close releases the timer.
func (s *Sleeper) Close() { _ = s.timer.file.Close() }
