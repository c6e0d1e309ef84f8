package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Options configures Check.
type Options struct {
	// ClockTolerance bounds the difference between the Clocks of any two
	// recorders. Events that are closer than this count as concurrent. MergeFiles
	// measures it.
	ClockTolerance time.Duration
	// MaxClockDrift is the cluster's max_clock_drift.
	MaxClockDrift float64
	// HasPagedListings is for namespaces so large that a listing takes several
	// pages. Such a listing is exact only for grants that last throughout it.
	HasPagedListings bool
	// HasOverlappingRanges is for a cluster that starts below global format 5, whose namespaces share tokens.
	HasOverlappingRanges bool
	// MinCounts gives the least value of entries of Report.Counts for which the
	// history is meaningful.
	MinCounts map[string]int
}

type checker struct {
	Options
	report *Report
	// recordsByKind is in order of Call.
	recordsByKind map[Kind][]*Record
	locks         map[string]*lockHistory
}

// Check tests records, in any order, against every promise.
func Check(records []*Record, options Options) *Report {
	c := &checker{
		Options:       options,
		report:        &Report{Counts: map[string]int{}},
		recordsByKind: map[Kind][]*Record{},
		locks:         map[string]*lockHistory{},
	}
	for _, record := range slices.SortedStableFunc(slices.Values(records), func(a, b *Record) int { return cmp.Compare(a.Call, b.Call) }) {
		c.recordsByKind[record.Kind] = append(c.recordsByKind[record.Kind], record)
		c.report.countRecord(record)
	}
	c.indexLocks()
	for _, path := range slices.Sorted(maps.Keys(c.locks)) {
		lock := c.locks[path]
		c.checkHolders(lock)
		c.checkStaleness(lock)
		if lock.hasModes {
			c.checkModes(lock)
			c.checkLinearizability(lock, nil)
		} else {
			c.checkReads(lock)
			c.checkLinearizability(lock, c.checkRejections(lock))
		}
	}
	c.checkEpochOrder()
	c.checkSharedTokens()
	c.checkListings()
	c.checkWatches()
	c.checkLossNotices()
	c.checkLedgers()
	c.checkScenarios()
	c.checkCoverage()
	return c.report
}

// isBefore reports whether earlier certainly precedes later.
func (c *checker) isBefore(earlier, later Time) bool { return earlier.Add(c.ClockTolerance) < later }

func (c *checker) addViolation(rule Rule, evidence []*Record, format string, values ...any) {
	c.report.Violations = append(c.report.Violations, Violation{
		Rule:     rule,
		Message:  fmt.Sprintf(format, values...),
		Evidence: slices.DeleteFunc(evidence, func(record *Record) bool { return record == nil }),
	})
}

func (c *checker) checkScenarios() {
	for _, record := range c.recordsByKind[Scenario] {
		if record.Outcome == Violated {
			c.addViolation(RuleScenario, []*Record{record}, "%s: %s", record.Name, record.Error)
		}
	}
}

func (c *checker) checkCoverage() {
	for _, name := range slices.Sorted(maps.Keys(c.MinCounts)) {
		if count := c.report.Counts[name]; count < c.MinCounts[name] {
			c.addViolation(RuleCoverage, nil, "the count of %q (%d) must be at least %d", name, count, c.MinCounts[name])
		}
	}
}
