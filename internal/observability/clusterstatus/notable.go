package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// maxNotableCount bounds the namespaces in a report for people.
	maxNotableCount = 100
	// maxWarningsPerCode bounds the warnings that differ only in their subject.
	maxWarningsPerCode = 100
)

// ListNotableNamespaces returns up to maxNotableCount namespaces, sorted by name. It prefers
// those that do not serve, then the busiest, then those with the most locks.
func (r *Report) ListNotableNamespaces() []Namespace {
	if len(r.Namespaces) <= maxNotableCount {
		return r.Namespaces
	}
	ranked := make([]*Namespace, len(r.Namespaces))
	for index := range ranked {
		ranked[index] = &r.Namespaces[index]
	}
	getSeverity := func(namespace *Namespace) int {
		return -1 - slices.Index([]NamespaceState{StateMoving, StateDeleting, StateServing}, namespace.State)
	}
	slices.SortStableFunc(ranked, func(a, b *Namespace) int {
		return cmp.Or(cmp.Compare(getSeverity(b), getSeverity(a)), cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(b.LockCount, a.LockCount))
	})
	notable := make([]Namespace, maxNotableCount)
	for index := range notable {
		notable[index] = *ranked[index]
	}
	slices.SortFunc(notable, func(a, b Namespace) int { return strings.Compare(a.Name, b.Name) })
	return notable
}

// DescribeOmittedNamespaces returns "" if ListNotableNamespaces returns all.
func (r *Report) DescribeOmittedNamespaces() string {
	if len(r.Namespaces) <= maxNotableCount {
		return ""
	}
	return fmt.Sprintf("These are %d of %d namespaces: those that do not serve, then the busiest. `meridian namespace list` prints all.", maxNotableCount, len(r.Namespaces))
}

// warningKey identifies a fault.
type warningKey struct{ code, subject string }

// admitWarning reports whether the report lists the fault, which is new.
func (b *builder) admitWarning(code, subject string) bool {
	key := warningKey{code, subject}
	if b.isWarned[key] {
		return false
	}
	b.isWarned[key] = true
	b.warningCounts[code]++
	return b.warningCounts[code] <= maxWarningsPerCode
}

// noteOmittedWarnings adds their number to the last warning with the same code.
func (b *builder) noteOmittedWarnings() {
	for index, warning := range slices.Backward(b.report.Warnings) {
		if omittedCount := b.warningCounts[warning.Code] - maxWarningsPerCode; omittedCount > 0 {
			b.report.Warnings[index].Message += fmt.Sprintf(" (%d more such warnings are omitted)", omittedCount)
			delete(b.warningCounts, warning.Code)
		}
	}
}
