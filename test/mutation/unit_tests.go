package main

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
)

var failedTestPattern = regexp.MustCompile(`(?m)^--- (FAIL: \w+)`)

// listTestPackages returns the packages whose tests must catch a mutation of file.
func listTestPackages(file string) []string {
	directory := "./" + path.Join("internal", path.Dir(file))
	// The tests of replication also cover the two packages that it drives.
	replicationPackages := []string{"./internal/consensus/replication", "./internal/consensus/raftadapter", "./internal/consensus/recovery"}
	if slices.Contains(replicationPackages, directory) {
		return replicationPackages
	}
	return []string{directory}
}

// findFailingTest returns the first test of the mutated package that fails, or "".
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
	arguments := append([]string{"test", "-vet=off", "-overlay=" + overlayPath}, listTestPackages(m.file)...)
	output, err := exec.Command("go", arguments...).CombinedOutput()
	if match := failedTestPattern.FindSubmatch(output); match != nil {
		return string(match[1]), nil
	}
	if err != nil {
		return "", fmt.Errorf("run the tests: %w\n%s", err, output)
	}
	return "", nil
}
