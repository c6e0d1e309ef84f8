// Package knownissues has one expected failure for each row of "Known issues" in the README.
// A test sets up its scenario with ordinary assertions, and ends with one call of expectFailure.
package knownissues

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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

// expectFailure is an assertion of the correct behavior that a known issue violates. It fails t if
// isCorrect. It covers this one condition, so every other failure of t is reported as usual.
func expectFailure(t *testing.T, isCorrect bool, format string, values ...any) {
	t.Helper()
	description := fmt.Sprintf(format, values...)
	if isCorrect {
		t.Fatalf("unexpected pass: %s. If the issue is fixed, make this an ordinary test and delete its row in README.md", description)
	}
	t.Log("expected failure:", description)
}

func TestReadmeListsEveryExpectedFailure(t *testing.T) {
	readText := func(path string) string {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(data)
	}
	testName := regexp.MustCompile(`\bTest[A-Z]\w+`)
	paths, err := filepath.Glob("*_test.go")
	require.NoError(t, err)
	var expectedNames []string
	for _, path := range paths {
		for function := range strings.SplitSeq(readText(path), "\nfunc ") {
			if path != "main_test.go" && strings.HasPrefix(function, "Test") {
				require.Regexp(t, `\n\texpect(Simulated)?Failure\(`, function)
				expectedNames = append(expectedNames, testName.FindString(function))
			}
		}
	}
	_, section, _ := strings.Cut(readText("../../README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	require.ElementsMatch(t, expectedNames, testName.FindAllString(section, -1))
}
