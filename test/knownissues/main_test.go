// Package knownissues has the expected failures of docs/known-issues.
// A test sets up its scenario with ordinary assertions, and ends with one call of expectFailure.
package knownissues

import (
	"context"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// meridianBinary is built once for all tests.
var meridianBinary string

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		return
	}
	outputDirectory, err := os.MkdirTemp("", "meridian-knownissues-binary")
	if err == nil {
		defer os.RemoveAll(outputDirectory)
		meridianBinary, err = devcluster.BuildBinary(context.Background(), outputDirectory)
	}
	if err != nil {
		panic(fmt.Errorf("build the meridian command: %w", err))
	}
	m.Run()
}

func expectFailure(t *testing.T, isCorrect bool, format string, values ...any) {
	t.Helper()
	knownissuetest.ExpectFailure(t, isCorrect, format, values...)
}
