// Package knownissues has the expected failures of docs/known-issues.
// A test sets up its scenario with ordinary assertions, and ends with one call of knownissuetest.ExpectFailure.
package knownissues

import (
	"context"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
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
