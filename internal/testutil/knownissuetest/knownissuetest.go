// Package knownissuetest marks the expected failures of docs/known-issues.
package knownissuetest

import (
	"fmt"
	"testing"
)

// ExpectFailure is an assertion of the correct behavior that a known issue violates. It fails t if
// isCorrect. It covers this one condition, so every other failure of t is reported as usual.
func ExpectFailure(t *testing.T, isCorrect bool, format string, values ...any) {
	t.Helper()
	description := fmt.Sprintf(format, values...)
	if isCorrect {
		t.Fatalf("unexpected pass: %s. If the issue is fixed, make this an ordinary test and delete its page in docs/known-issues", description)
	}
	t.Log("expected failure:", description)
}
