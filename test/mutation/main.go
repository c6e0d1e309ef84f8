// Command mutation shows that the simulator's checks can fail. It builds the
// simulator without one safety guard at a time, and expects a violation from
// each build. The guard is removed in a `go build -overlay` file, so no source
// file has a switch for it. Run it from the repository's root.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
)

func main() {
	pattern := flag.String("run", "", "run only the mutations whose name matches this regular expression")
	directedCount := flag.Int("directed", 10, "the number of seeds for each directed scenario")
	randomCount := flag.Int("random", 2000, "the number of seeds for the random scenario")
	flag.Parse()
	if err := runMutations(*pattern, []stage{{"directed", *directedCount}, {"random-overload", 3 * *directedCount}, {"random", *randomCount}}); err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func runMutations(pattern string, stages []stage) error {
	selection, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	violation, err := findViolation(nil, stages, true)
	if err != nil {
		return err
	}
	if violation != "" {
		return fmt.Errorf("the unchanged source has a violation: %s", violation)
	}
	var runCount int
	var survivorNames []string
	for _, m := range slices.Concat(safetyMutations, livenessMutations, unitTestMutations, restoreMutations) {
		if !selection.MatchString(m.name) {
			continue
		}
		if slices.Contains(unitTestMutations, m) || slices.Contains(restoreMutations, m) {
			violation, err = findFailingTest(&m)
		} else {
			violation, err = findViolation(&m, stages, slices.Contains(livenessMutations, m))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
		if violation == "" {
			survivorNames = append(survivorNames, m.name)
		}
		runCount++
		fmt.Printf("%-26s %s\n", m.name, cmp.Or(violation, "SURVIVED"))
	}
	if len(survivorNames) > 0 {
		return fmt.Errorf("of %d mutations, these survived: %q", runCount, survivorNames)
	}
	if runCount == 0 {
		return fmt.Errorf("-run (%q) matches no mutation", pattern)
	}
	fmt.Printf("all %d mutations were caught\n", runCount)
	return nil
}
