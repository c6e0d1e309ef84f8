package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
)

var failedTestPattern = regexp.MustCompile(`(?m)^--- (FAIL: \w+)`)

// treePattern matches the first directory of a path, inside internal/ or beside it.
var treePattern = regexp.MustCompile(`^(\.\./)?[^/]+`)

// findFailingTest returns the first test of the mutated package tree that fails, or "".
func findFailingTest(m *mutation) (string, error) {
	buildDirectory, err := os.MkdirTemp("", "meridian-mutation")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(buildDirectory)
	overlayPath, err := m.writeOverlay(buildDirectory)
	if err != nil {
		return "", err
	}
	tree := treePattern.FindString(m.file)
	output, err := exec.Command("go", "test", "-vet=off", "-overlay="+overlayPath, "./internal/"+tree+"/...").CombinedOutput()
	if match := failedTestPattern.FindSubmatch(output); match != nil {
		return string(match[1]), nil
	}
	if err != nil {
		return "", fmt.Errorf("run the tests: %w\n%s", err, output)
	}
	return "", nil
}
