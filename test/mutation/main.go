// Command mutation shows that the simulator's checks can fail. It builds the
// simulator without one safety guard at a time, and expects a violation from
// each build. The guard is removed in a `go build -overlay` file, so no source
// file has a switch for it. Run it from the repository's root.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
)

func main() {
	pattern := flag.String("run", "", "run only the mutations whose name matches this regular expression")
	directedCount := flag.Int("directed", 30, "the number of seeds for each directed scenario")
	randomCount := flag.Int("random", 3000, "the number of seeds for the random scenario")
	flag.Parse()
	if err := runMutations(*pattern, []stage{{"directed", *directedCount}, {"random", *randomCount}}); err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func runMutations(pattern string, stages []stage) error {
	selection, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	violation, err := findViolation(nil, stages)
	if err != nil {
		return err
	}
	if violation != "" {
		return fmt.Errorf("the unchanged source has a violation: %s", violation)
	}
	var caughtCount int
	var survivors []string
	for _, m := range mutations {
		if !selection.MatchString(m.name) {
			continue
		}
		violation, err := findViolation(&m, stages)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", m.name, err)
		case violation == "":
			survivors, violation = append(survivors, m.name), "SURVIVED"
		default:
			caughtCount++
		}
		fmt.Printf("%-26s %s\n", m.name, violation)
	}
	if len(survivors) > 0 {
		return fmt.Errorf("%d mutations were caught, but not %q", caughtCount, survivors)
	}
	if caughtCount == 0 {
		return errors.New("-run matches no mutation")
	}
	fmt.Printf("all %d mutations were caught\n", caughtCount)
	return nil
}
