// Package skiptest skips a test whose prerequisite is missing.
package skiptest

import (
	"os"
	"testing"
)

// SkipUnlessCI skips t, or fails it with CI=true. format and values name the missing prerequisite.
func SkipUnlessCI(t testing.TB, format string, values ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf(format, values...)
	}
	t.Skipf(format, values...)
}
