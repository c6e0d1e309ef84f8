// Package polltest waits for a condition in a test.
package polltest

import (
	"testing"
	"time"
)

const pollInterval = 5 * time.Millisecond

// WaitUntil fails t if condition is still false after timeout. Unlike
// require.Eventually, it calls condition on the test's goroutine, so condition
// may itself fail t.
func WaitUntil(t testing.TB, timeout time.Duration, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("the condition is false after %s", timeout)
		}
	}
}
