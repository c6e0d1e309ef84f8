package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// livenessPattern matches the violations that cost only time.
var livenessPattern = regexp.MustCompile(": (liveness|availability|isolation) at ")

// stage is one invocation of the simulator.
type stage struct {
	scenario  string
	seedCount int
}

// findViolation returns the first violation that the simulator reports with m
// applied, or "". A nil m leaves the source unchanged. A violation of liveness
// counts only if acceptsLiveness is set.
func findViolation(m *mutation, stages []stage, acceptsLiveness bool) (string, error) {
	buildDirectory, err := os.MkdirTemp("", "meridian-mutation")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(buildDirectory)
	executable, err := buildSimulator(m, buildDirectory)
	if err != nil {
		return "", err
	}
	for _, next := range stages {
		if violation, err := next.run(executable, acceptsLiveness); violation != "" || err != nil {
			return violation, err
		}
	}
	return "", nil
}

// run stops the simulator at the first violation that counts.
func (s stage) run(executable string, acceptsLiveness bool) (string, error) {
	const violationExitCode = 1
	command := exec.Command(executable, "-scenario", s.scenario, "-count", strconv.Itoa(s.seedCount))
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return "", err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		violation, found := strings.CutPrefix(lines.Text(), "VIOLATION ")
		if found && (acceptsLiveness || !livenessPattern.MatchString(violation)) {
			_, _ = command.Process.Kill(), command.Wait() // It may have exited already.
			return violation, nil
		}
	}
	if err := command.Wait(); err != nil && command.ProcessState.ExitCode() != violationExitCode {
		return "", fmt.Errorf("run the simulator: %w", err)
	}
	return "", nil
}

func buildSimulator(m *mutation, buildDirectory string) (executable string, err error) {
	executable = filepath.Join(buildDirectory, "simulate")
	var overlayPath string
	if m != nil {
		if overlayPath, err = m.writeOverlay(buildDirectory); err != nil {
			return "", err
		}
	}
	if output, err := exec.Command("go", "build", "-overlay="+overlayPath, "-o", executable, "./test/simulation/cmd/simulate").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulator: %w\n%s", err, output)
	}
	return executable, nil
}

func (m *mutation) writeOverlay(buildDirectory string) (overlayPath string, err error) {
	source, err := m.mutateSource(".")
	if err != nil {
		return "", err
	}
	sourcePath, overlayPath := filepath.Join(buildDirectory, "mutated.go"), filepath.Join(buildDirectory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{m.getPath("."): sourcePath}})
	return overlayPath, errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

func (m *mutation) getPath(repositoryRoot string) string {
	return filepath.Join(repositoryRoot, "internal", m.file)
}

// mutateSource returns the text of m.file without the guard.
func (m *mutation) mutateSource(repositoryRoot string) (string, error) {
	source, err := os.ReadFile(m.getPath(repositoryRoot))
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", m.file, count, m.original)
	}
	return strings.Replace(string(source), m.original, m.replacement, 1), nil
}
