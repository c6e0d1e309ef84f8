package client

import (
	"bytes"
	"time"
)

// DefaultTTL is the TTL of a session created without WithTTL.
const DefaultTTL = 10 * time.Second

// SessionOption configures Client.NewSession.
type SessionOption func(*sessionOptions)

type sessionOptions struct {
	ttl             time.Duration
	label           string
	outlivesProcess bool
}

// WithTTL sets how long the session's locks outlive its last renewal: from 1 s
// to the cluster's delegation duration.
func WithTTL(ttl time.Duration) SessionOption {
	return func(options *sessionOptions) { options.ttl = ttl }
}

// WithLabel names the session for operators and for Leadership.ResignTo.
func WithLabel(label string) SessionOption {
	return func(options *sessionOptions) { options.label = label }
}

// WithoutReleaseOnExit keeps the session's locks until its TTL has passed if this
// process dies. Without it, a host agent frees them as soon as the process has exited.
// Use it if work under a lock can outlive the process, as that of a child process can.
func WithoutReleaseOnExit() SessionOption {
	return func(options *sessionOptions) { options.outlivesProcess = true }
}

// CallOption configures one acquisition, read or watch.
type CallOption func(callOptions) callOptions

// callOptions is passed by value so that it stays off the heap.
type callOptions struct {
	value               []byte
	waitForAvailability bool
}

// WithValue publishes value with an acquired lock. Other calls ignore it.
func WithValue(value []byte) CallOption {
	value = bytes.Clone(value)
	return func(options callOptions) callOptions {
		options.value = value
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
