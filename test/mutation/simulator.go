package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// recordedScenarioFactor multiplies the seed count of the scenario that last caught a mutation.
const recordedScenarioFactor = 10

// violationPattern captures the description, the scenario, the seed and the check.
var violationPattern = regexp.MustCompile(`^VIOLATION (-scenario (\S+) -seed (\d+): (.+?) at .*)`)

// livenessChecks are those whose violations cost only time.
var livenessChecks = []string{"liveness", "availability", "isolation"}

// simulator searches for a seed that fails only with a mutation.
type simulator struct {
	unchangedExecutable        string
	directedCount, randomCount int
}

// stage is one invocation of the simulator.
type stage struct {
	scenario  string
	seedCount int
}

// findViolation runs executable, starting with recordedScenario unless that is empty. A
// violation of liveness counts only if acceptsLiveness is set.
func (s *simulator) findViolation(executable, recordedScenario string, acceptsLiveness bool) (detection, error) {
	stages := []stage{{"directed", s.directedCount}, {"random-overload", 3 * s.directedCount}, {"random", s.randomCount}}
	if recordedScenario != "" {
		stages = slices.Insert(stages, 0, stage{recordedScenario, recordedScenarioFactor * s.directedCount})
	}
	for _, next := range stages {
		if result, err := s.runStage(next, executable, acceptsLiveness); result.detector != "" || err != nil {
			return result, err
		}
	}
	return detection{}, errSurvived
}

// runStage stops executable at the first violation that counts.
func (s *simulator) runStage(next stage, executable string, acceptsLiveness bool) (detection, error) {
	const violationExitCode = 1
	command := exec.Command(executable, "-scenario", next.scenario, "-count", strconv.Itoa(next.seedCount))
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return detection{}, err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		match := violationPattern.FindStringSubmatch(lines.Text())
		if match == nil {
			continue
		}
		description, scenario, seed, check := match[1], match[2], match[3], match[4]
		if acceptsLiveness || !slices.Contains(livenessChecks, check) {
			_, _ = command.Process.Kill(), command.Wait() // It may have exited already.
			return detection{scenario, description}, s.checkUnchangedSource(scenario, seed)
		}
	}
	if err := command.Wait(); err != nil && command.ProcessState.ExitCode() != violationExitCode {
		return detection{}, fmt.Errorf("run the simulator: %w", err)
	}
	return detection{}, nil
}

func (s *simulator) checkUnchangedSource(scenario, seed string) error {
	if err := exec.Command(s.unchangedExecutable, "-scenario", scenario, "-seed", seed).Run(); err != nil {
		return fmt.Errorf("the unchanged source fails -scenario %s -seed %s too: %w", scenario, seed, err)
	}
	return nil
}

// buildSimulator builds the unchanged source if overlayPath is empty.
func buildSimulator(overlayPath, buildDirectory string) (executable string, err error) {
	executable = filepath.Join(buildDirectory, "simulate")
	if output, err := exec.Command("go", "build", "-overlay="+overlayPath, "-ldflags=-s", "-o", executable, "./test/simulation/cmd/simulate").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulator: %w\n%s", err, output)
	}
	return executable, nil
}
