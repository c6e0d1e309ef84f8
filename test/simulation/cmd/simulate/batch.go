package main

import (
	"bufio"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/test/simulation"
)

const runsPerProgressLine = 10000

// batch runs each of its scenarios with each of its seeds.
type batch struct {
	scenarios                  []simulation.Scenario
	options                    simulation.Options
	firstSeed, seedCount       uint64
	workerCount, maxViolations int

	// mutex guards the fields below.
	mutex                       sync.Mutex
	output                      *bufio.Writer
	startedCount, finishedCount uint64
	violationCount              int
	totals                      map[string]int
}

func (b *batch) run() {
	startedAt := time.Now()
	b.totals = map[string]int{}
	var workers sync.WaitGroup
	for range b.workerCount {
		workers.Go(func() {
			for scenario, seed := range b.iterateRuns {
				b.recordResult(scenario.Run(seed, b.options))
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(b.totals)) {
		b.printLine("%12d %s", b.totals[name], name)
	}
	b.printLine("%d runs, %d violations, %s", b.finishedCount, b.violationCount, time.Since(startedAt).Round(time.Millisecond))
}

// iterateRuns yields runs that no other worker has started.
func (b *batch) iterateRuns(yield func(simulation.Scenario, uint64) bool) {
	scenarioCount := uint64(len(b.scenarios))
	for {
		b.mutex.Lock()
		index, isStopped := b.startedCount, b.violationCount >= b.maxViolations
		b.startedCount++
		b.mutex.Unlock()
		if isStopped || index/scenarioCount >= b.seedCount || !yield(b.scenarios[index%scenarioCount], b.firstSeed+index/scenarioCount) {
			return
		}
	}
}

func (b *batch) recordResult(result simulation.Result) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name, count := range result.Counters {
		b.totals[name] += count
	}
	if result.Violation != nil {
		b.violationCount++
		b.printLine("VIOLATION %s", result.Violation)
	}
	if b.finishedCount++; b.finishedCount%runsPerProgressLine == 0 {
		b.printLine("%d runs have finished", b.finishedCount)
	}
}

func (b *batch) printLine(format string, values ...any) {
	fmt.Fprintf(b.output, format+"\n", values...)
	b.output.Flush()
}
