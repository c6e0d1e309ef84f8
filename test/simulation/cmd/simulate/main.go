// Command simulate runs many seeds of the simulator in parallel, or replays one
// with a trace. It exits with 1 after a violation and with 2 after a usage error.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/cinderholt/meridian/test/simulation"
)

// heapSizePerWorker is the garbage that accumulates between collections. A run's
// live heap is a few megabytes, so the default policy would collect constantly.
const heapSizePerWorker = 64 << 20

func main() {
	var b batch
	scenarioName := flag.String("scenario", simulation.Random.Name, `a scenario's name, "directed" for every directed one, or "all"`)
	flag.Uint64Var(&b.firstSeed, "seed", 0, "the first seed")
	flag.Uint64Var(&b.seedCount, "count", 1, "the number of consecutive seeds for each scenario")
	flag.IntVar(&b.workerCount, "workers", runtime.GOMAXPROCS(0), "the number of parallel runs")
	flag.IntVar(&b.maxViolations, "max-violations", 20, "stop after this many violations")
	isTraced := flag.Bool("trace", false, "print faults, client operations and server logs")
	flag.BoolVar(&b.options.TracesMessages, "messages", false, "like -trace, and print every message too")
	flag.Parse()

	var err error
	b.scenarios, err = selectScenarios(*scenarioName)
	if b.workerCount < 1 || b.maxViolations < 1 || flag.NArg() > 0 {
		err = errors.New("-workers and -max-violations must be positive, and every argument must be a flag")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(2)
	}
	b.output = bufio.NewWriter(os.Stdout)
	if *isTraced || b.options.TracesMessages {
		b.options.Trace, b.workerCount = b.output, 1
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(b.workerCount+2) * heapSizePerWorker)
	if b.run(); b.violationCount > 0 {
		os.Exit(1)
	}
}

func selectScenarios(name string) ([]simulation.Scenario, error) {
	directed := slices.Concat(simulation.Directed, simulation.LongDirected)
	all := slices.Concat(simulation.Randomized, directed)
	switch name {
	case "all":
		return all, nil
	case "directed":
		return directed, nil
	}
	names := []string{"all", "directed"}
	for _, scenario := range slices.Concat(all, simulation.KnownIssues) {
		if scenario.Name == name {
			return []simulation.Scenario{scenario}, nil
		}
		names = append(names, scenario.Name)
	}
	return nil, fmt.Errorf("-scenario (%q) must be one of %q", name, names)
}
