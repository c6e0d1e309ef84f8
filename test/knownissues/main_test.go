// Package knownissues has the expected failures of "Known issues" in the README.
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
	for _, path := range append(paths, "../deploy/known_issues_test.go", "../../internal/gateway/rpcadapter/known_issues_test.go") {
		for function := range strings.SplitSeq(readText(path), "\nfunc ") {
			if path != "main_test.go" && strings.HasPrefix(function, "Test") {
				require.Regexp(t, `\n\t(expect|expectSimulated|expectSeeded|knownissuetest\.Expect)Failure\(`, function)
				expectedNames = append(expectedNames, testName.FindString(function))
			}
		}
	}
	_, section, _ := strings.Cut(readText("../../README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	require.ElementsMatch(t, expectedNames, testName.FindAllString(section, -1))
}
