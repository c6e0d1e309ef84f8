package main

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
)

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// listTestPackages returns the packages whose tests must catch a mutation of file.
func listTestPackages(file string) []string {
	directory := "./" + path.Join("internal", path.Dir(file))
	if path.Ext(file) == ".lua" { // The package that embeds it is one level up.
		return []string{"./" + path.Dir(directory)}
	}
	// The tests of replication also cover the two packages that it drives.
	replicationPackages := []string{"./internal/consensus/replication", "./internal/consensus/raftadapter", "./internal/consensus/recovery"}
	if slices.Contains(replicationPackages, directory) {
		return replicationPackages
	}
	if directory == "./internal/global/delegation" { // The voter's tests cover the rules that it calls.
		return []string{directory, "./internal/global"}
	}
	if file == "lease/acceptor/promises.go" { // The coordinator's tests run the promises of voters and replicas.
		return []string{directory, "./internal/global/delegation"}
	}
	if file == "regional/lockstate/grant_snapshots.go" { // Only a replica writes spills.
		return []string{directory, "./internal/regional"}
	}
	tablePackages := []string{"./internal/regional/lockstore", "./internal/regional/locktable", "./internal/regional/legacytable"}
	if slices.Contains(tablePackages, directory) { // The state machine's tests drive them.
		return []string{directory, "./internal/regional/lockstate", "./test/formats"}
	}
	return []string{directory}
}

// findFailingTest runs the tests of packages with an overlay, starting with recordedTest unless that is empty.
func findFailingTest(overlayPath string, packages []string, recordedTest string) (detection, error) {
	for _, selectedTest := range slices.Compact([]string{recordedTest, ""}) {
		failedTest, err := runTests(overlayPath, packages, selectedTest)
		if err != nil {
			return detection{}, err
		}
		if failedTest != "" {
			return detection{failedTest, "FAIL: " + failedTest}, checkUnchangedTest(packages, failedTest)
		}
	}
	return detection{}, errSurvived
}

func checkUnchangedTest(packages []string, name string) error {
	failedTest, err := runTests("", packages, name)
	if failedTest != "" {
		return fmt.Errorf("the unchanged source fails %s too", failedTest)
	}
	return err
}

// runTests runs selectedTest, or every test if that is empty. It returns the first that fails, or "".
func runTests(overlayPath string, packages []string, selectedTest string) (string, error) {
	arguments := []string{"test", "-vet=off", "-failfast", "-tags=countvisits", "-overlay=" + overlayPath}
	if selectedTest != "" {
		arguments = append(arguments, "-run=^"+selectedTest+"$")
	}
	command := exec.Command("go", append(arguments, packages...)...)
	if _, err := os.Stat(path.Join(packages[0], "go.mod")); err == nil { // The package is the root of its own module.
		command = exec.Command("go", arguments...)
		command.Dir = packages[0]
	}
	output, err := command.CombinedOutput()
	if match := failedTestPattern.FindSubmatch(output); match != nil {
		return string(match[1]), nil
	}
	if err != nil {
		return "", fmt.Errorf("run the tests: %w\n%s", err, output)
	}
	return "", nil
}
