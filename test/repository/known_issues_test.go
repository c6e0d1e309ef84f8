package repository_test

import (
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	testListPattern        = regexp.MustCompile(`(?m)^- \*\*Tests:\*\* .+$`)
	quotedNamePattern      = regexp.MustCompile("`(\\w+)`")
	goTestPattern          = regexp.MustCompile(`(?ms)^func (Test\w+)\(t \*testing\.T\) \{\n.*?^\}`)
	expectedFailurePattern = regexp.MustCompile(`\n\t+(expectSimulated|knownissuetest\.Expect)Failure\(`)
)

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	var expectedNames []string
	for filePath, text := range readFiles(t, ".go") {
		if path.Dir(filePath) != "test/knownissues" && !strings.HasSuffix(filePath, "known_issues_test.go") || path.Dir(filePath) == "test/repository" {
			continue
		}
		for _, test := range goTestPattern.FindAllStringSubmatch(text, -1) {
			assert.Regexp(t, expectedFailurePattern, test[0], "%s has a test without an expected failure", filePath)
			expectedNames = append(expectedNames, test[1])
		}
	}

	var clientSources strings.Builder
	for _, extension := range []string{".java", ".py", ".ts"} {
		for _, text := range readFiles(t, extension) {
			clientSources.WriteString(text)
		}
	}
	var listedNames []string
	for filePath, text := range readFiles(t, ".md") {
		if path.Dir(filePath) != "docs/known-issues" || path.Base(filePath) == "README.md" {
			continue
		}
		names := quotedNamePattern.FindAllStringSubmatch(testListPattern.FindString(text), -1)
		assert.NotEmpty(t, names, "%s names no test", filePath)
		for _, name := range names {
			if strings.HasPrefix(name[1], "Test") {
				listedNames = append(listedNames, name[1])
			} else {
				assert.True(t, strings.Contains(clientSources.String(), name[1]), "%s names %s, which no client has", filePath, name[1])
			}
		}
	}
	assert.ElementsMatch(t, expectedNames, listedNames)
}
