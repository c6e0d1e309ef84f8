package netio

import "time"

// Sleeper uses Go's timers, because Darwin has no timerfd.
type Sleeper struct{ interrupts chan struct{} }

// NewSleeper never fails.
func NewSleeper() (*Sleeper, error) { return &Sleeper{make(chan struct{}, 1)}, nil }

// Sleep returns after duration, or after Interrupt.
func (s *Sleeper) Sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-s.interrupts:
	}
}

// Interrupt ends the current Sleep, or else the next one.
func (s *Sleeper) Interrupt() {
	select {
	case s.interrupts <- struct{}{}:
	default:
	}
}

// Close does nothing.
func (*Sleeper) Close() {}
