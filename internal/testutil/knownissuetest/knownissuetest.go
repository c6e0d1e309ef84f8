// Package knownissuetest marks the expected failures of docs/known-issues.
package knownissuetest

import (
	"errors"
	"fmt"
	"regexp"
	"testing"
)

var errUnexpectedPass = errors.New("unexpected pass: if the issue is fixed, make this an ordinary test and delete its page in docs/known-issues")

// ExpectFailure takes the result of a check of the correct behavior, which a known issue violates. It fails t unless
// failure is an error whose text matches the regular expression causePattern. So failure must describe what the check
// observed, in enough detail to tell the cause from any other.
func ExpectFailure(t *testing.T, failure error, causePattern string) {
	t.Helper()
	if err := matchCause(failure, causePattern); err != nil {
		t.Fatal(err)
	}
	t.Log("expected failure:", failure)
}

// Check returns nil if isCorrect, and otherwise the failure with the given description.
func Check(isCorrect bool, format string, values ...any) error {
	if isCorrect {
		return nil
	}
	return fmt.Errorf(format, values...)
}

func matchCause(failure error, causePattern string) error {
	cause := regexp.MustCompile(causePattern)
	switch {
	case cause.MatchString(""):
		return fmt.Errorf("causePattern %q matches every failure", causePattern)
	case failure == nil:
		return errUnexpectedPass
	case !cause.MatchString(failure.Error()):
		return fmt.Errorf("the failure does not match the known cause %q: %w", causePattern, failure)
	default:
		return nil
	}
}
