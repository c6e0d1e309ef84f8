package client

import (
	"bytes"
	"time"
)

// DefaultTTL is the TTL of a session created without WithTTL.
const DefaultTTL = 10 * time.Second

// DefaultStopTimeout is the stop timeout of a session created without WithStopTimeout.
const DefaultStopTimeout = 500 * time.Millisecond

// maxStopTimeout keeps the end of a stop timeout from overflowing.
const maxStopTimeout = 24 * time.Hour

// SessionOption configures Client.NewSession.
type SessionOption func(*sessionOptions)

type sessionOptions struct {
	ttl           time.Duration
	stopTimeout   time.Duration
	label         string
	releaseOnExit bool
}

// WithTTL sets how long the session's locks outlive its last renewal: from 1 s
// to the namespace's maximum TTL, which is the delegation duration by default.
func WithTTL(ttl time.Duration) SessionOption {
	return func(options *sessionOptions) { options.ttl = ttl }
}

// WithStopTimeout sets how long the work under a grant needs to stop. A close of the
// session or client waits that long for the grant's release, before it frees the lock.
// The session is renewed meanwhile. timeout must be at most 24 hours.
func WithStopTimeout(timeout time.Duration) SessionOption {
	return func(options *sessionOptions) { options.stopTimeout = timeout }
}

// WithLabel names the session for operators and for Leadership.ResignTo.
func WithLabel(label string) SessionOption {
	return func(options *sessionOptions) { options.label = label }
}

// WithReleaseOnExit lets a host agent free the session's locks as soon as this process
// has exited. It declares that no other process, such as a child, works under them.
func WithReleaseOnExit() SessionOption {
	return func(options *sessionOptions) { options.releaseOnExit = true }
}

// WithoutReleaseOnExit keeps the session's locks until its TTL has passed if this
// process dies. That is the default; the option overrides an earlier WithReleaseOnExit.
func WithoutReleaseOnExit() SessionOption {
	return func(options *sessionOptions) { options.releaseOnExit = false }
}

// CallOption configures one acquisition, read or watch.
type CallOption func(callOptions) callOptions

// callOptions is passed by value so that it stays off the heap.
type callOptions struct {
	value               []byte
	minHold             time.Duration
	waitForAvailability bool
	isShared, isPermit  bool
	permitCount         int
}

// WithValue publishes value with an acquired lock. Other calls ignore it.
func WithValue(value []byte) CallOption {
	value = bytes.Clone(value)
	return func(options callOptions) callOptions {
		options.value = value
		return options
	}
}

// WithMinHold keeps an acquired lock from being granted again until duration, at most 24 h, after
// the grant. That outlasts a release, a crash of the holder and a takeover. Other calls ignore it.
func WithMinHold(duration time.Duration) CallOption {
	return func(options callOptions) callOptions {
		options.minHold = duration
		return options
	}
}

// WithWaitForAvailability retries a call until its context ends, where it would
// otherwise fail with ErrUnavailable or ErrResourceExhausted.
func WithWaitForAvailability() CallOption {
	return func(options callOptions) callOptions {
		options.waitForAvailability = true
		return options
	}
}

func mergeCallOptions(options []CallOption) (merged callOptions) {
	for _, option := range options {
		merged = option(merged)
	}
	return merged
}
