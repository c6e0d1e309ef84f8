// Command mutation shows that the tests can fail. It removes one guard at a time, and
// expects a violation in the simulator or a failing unit test. The guard is removed in
// a `go build -overlay` file, so no source file has a switch for it. Run it from the
// repository's root.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

var errSurvived = errors.New("SURVIVED")

// detection is a failure that occurs with a mutation, and not without it.
type detection struct {
	// detector is the name of a unit test or of a scenario.
	detector    string
	description string
}

// run is one invocation of the command.
type run struct {
	pattern          string
	workerCount      int
	updatesDetectors bool
	simulator        simulator
	detectors        detectors
}

func main() {
	var r run
	flag.StringVar(&r.pattern, "run", "", "run only the mutations whose name matches this regular expression")
	flag.IntVar(&r.simulator.directedCount, "directed", 10, "the number of seeds for each directed scenario")
	flag.IntVar(&r.simulator.randomCount, "random", 2000, "the number of seeds for the random scenario")
	flag.IntVar(&r.workerCount, "workers", max(runtime.GOMAXPROCS(0)/2, 1), "the number of mutations that run in parallel")
	flag.BoolVar(&r.updatesDetectors, "update", false, "record what caught each mutation in "+detectorsPath)
	flag.Parse()
	if err := r.checkMutations(); err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func listMutations() []mutation {
	return slices.Concat(safetyMutations, livenessMutations, unitTestMutations, restoreMutations, moveMutations)
}

func (r *run) checkMutations() error {
	selection, err := regexp.Compile(r.pattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	mutations := slices.DeleteFunc(listMutations(), func(m mutation) bool { return !selection.MatchString(m.name) })
	if len(mutations) == 0 || r.workerCount < 1 {
		return fmt.Errorf("-run (%q) must match a mutation, and -workers (%d) must be positive", r.pattern, r.workerCount)
	}
	if r.detectors, err = readDetectors(); err != nil {
		return err
	}
	buildDirectory, err := os.MkdirTemp("", "meridian-mutation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	if r.simulator.unchangedExecutable, err = buildSimulator("", buildDirectory); err != nil {
		return err
	}

	detections := r.detectAll(mutations)
	var uncaughtNames []string
	for i, m := range mutations {
		if detections[i].detector == "" {
			uncaughtNames = append(uncaughtNames, m.name)
		} else {
			r.detectors[m.name] = detections[i].detector
		}
	}
	if r.updatesDetectors {
		if err := r.detectors.writeFile(); err != nil {
			return err
		}
	}
	if len(uncaughtNames) > 0 {
		return fmt.Errorf("of %d mutations, these were not caught: %q", len(mutations), uncaughtNames)
	}
	fmt.Printf("all %d mutations were caught\n", len(mutations))
	return nil
}

// detectAll prints the outcome of each mutation. The detection of an uncaught one is zero.
func (r *run) detectAll(mutations []mutation) []detection {
	detections := make([]detection, len(mutations))
	var workers errgroup.Group
	workers.SetLimit(r.workerCount)
	for i, m := range mutations {
		workers.Go(func() error {
			startedAt := time.Now()
			result, err := r.detectMutation(m)
			if err != nil {
				result = detection{description: err.Error()}
			}
			detections[i] = result
			fmt.Printf("%-32s %4.0fs %s\n", m.name, time.Since(startedAt).Seconds(), result.description)
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return detections
}

func (r *run) detectMutation(m mutation) (detection, error) {
	buildDirectory, err := os.MkdirTemp("", "meridian-mutation")
	if err != nil {
		return detection{}, err
	}
	defer os.RemoveAll(buildDirectory)
	overlayPath, err := m.writeOverlay(buildDirectory)
	if err != nil {
		return detection{}, err
	}
	if slices.Contains(unitTestMutations, m) || slices.Contains(restoreMutations, m) || slices.Contains(moveMutations, m) {
		return findFailingTest(overlayPath, listTestPackages(m.file), r.detectors[m.name])
	}
	executable, err := buildSimulator(overlayPath, buildDirectory)
	if err != nil {
		return detection{}, err
	}
	return r.simulator.findViolation(executable, r.detectors[m.name], slices.Contains(livenessMutations, m))
}
