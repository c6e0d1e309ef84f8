package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxPrintedViolationsPerRule keeps one bug from hiding the others in the output.
const maxPrintedViolationsPerRule = 3

// Rule names a check.
type Rule string

// The rules, which docs/contributing/fault-testing.md describes.
const (
	RuleLinearizability  Rule = "linearizability"
	RuleUnexplainedGrant Rule = "unexplained-grant"
	RuleRejection        Rule = "rejection"
	RuleMutualExclusion  Rule = "mutual-exclusion"
	RuleTokenOrder       Rule = "token-order"
	RuleHandover         Rule = "handover"
	RuleVisibility       Rule = "visibility"
	RuleLossNotice       Rule = "loss-notice"
	RuleForcedRelease    Rule = "forced-release"
	RuleWatch            Rule = "watch"
	RuleStaleness        Rule = "staleness"
	RuleListing          Rule = "listing"
	RuleAtomicity        Rule = "atomicity"
	RuleLedger           Rule = "ledger"
	RuleScenario         Rule = "scenario"
	RuleCoverage         Rule = "coverage"
)

// Entries of Report.Counts that the checks derive.
const (
	CountUnseenGrants      = "grants seen only by readers"
	CountInferredGrants    = "grants inferred from rejections"
	CountCheckedRejections = "rejections checked"
	CountEpochChanges      = "epoch changes"
	CountOverlappingGrants = "compatible grants that overlap"
	CountStaleStates       = "obsolete states marked stale"
)

// Violation is a broken promise.
type Violation struct {
	Rule     Rule
	Message  string
	Evidence []*Record
}

// Report is the result of Check.
type Report struct {
	// Counts has the derived entries, and one from FormatCountName for each kind
	// or scenario and outcome.
	Counts     map[string]int
	Violations []Violation
}

// FormatCountName returns the key in Report.Counts for a Kind or a scenario's name.
func FormatCountName[Subject ~string](subject Subject, outcome Outcome) string {
	return fmt.Sprintf("%s %s", subject, outcome)
}

// FormatCallerCountName is FormatCountName for the records whose Caller is caller.
func FormatCallerCountName[Subject ~string](caller string, subject Subject, outcome Outcome) string {
	if caller == "" {
		return FormatCountName(subject, outcome)
	}
	return caller + ": " + FormatCountName(subject, outcome)
}

func (r *Report) countRecord(record *Record) { r.Counts[getCountName(record)]++ }

func getCountName(record *Record) string {
	subject := string(record.Kind)
	if record.Kind == Scenario {
		subject = record.Name
	}
	return FormatCallerCountName(record.Caller, subject, record.Outcome)
}

// String lists the counts, and the first violations of each rule with their records.
func (r *Report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%9d %s\n", r.Counts[name], name)
	}
	countsByRule := map[Rule]int{}
	for _, violation := range r.Violations {
		if countsByRule[violation.Rule]++; countsByRule[violation.Rule] > maxPrintedViolationsPerRule {
			continue
		}
		fmt.Fprintf(&text, "VIOLATION %s: %s\n", violation.Rule, violation.Message)
		for _, record := range violation.Evidence {
			fmt.Fprintf(&text, "    %.600s\n", record)
		}
	}
	fmt.Fprintf(&text, "%d violations", len(r.Violations))
	for _, rule := range slices.Sorted(maps.Keys(countsByRule)) {
		fmt.Fprintf(&text, ", %s: %d", rule, countsByRule[rule])
	}
	return text.String()
}
