// Package exclusion checks mutual exclusion and token order: the grants of one lock have
// distinct tokens, and each ends before any conflicting one with a higher token starts.
// Mode says which grants conflict.
//
// The simulator, the end-to-end tests, the fault suite and the benchmarks all apply that rule
// through checkPair. They differ in what they know about a grant:
//
//   - Monitor takes live grants, and asks the previous ones whether they are still valid.
//   - Lock takes each exclusive interval as it ends, from one clock.
//   - CheckIntervals and CheckHistory take recorded intervals, from several clocks.
package exclusion

import (
	"cmp"
	"fmt"
	"time"
)

// Interval is a period throughout which a client had a valid grant. Times are
// offsets from any origin that the intervals of a lock share.
type Interval struct {
	// Token is 0 for a system that has no fencing tokens.
	Token      int64
	Start, End time.Duration
	Mode       Mode
}

// Kind classifies a Violation.
type Kind string

// The kinds of Violation.
const (
	TwoHolders      Kind = "two holders"
	DuplicateToken  Kind = "duplicate token"
	DecreasingToken Kind = "decreasing token"
)

// Violation is a pair of conflicting grants of one lock. First.Token is at most Second.Token.
type Violation struct {
	Kind          Kind
	First, Second Interval
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s: token %d held from %v to %v, token %d held from %v to %v",
		v.Kind, v.First.Token, v.First.Start, v.First.End, v.Second.Token, v.Second.Start, v.Second.End)
}

func compareIntervals(a, b Interval) int {
	return cmp.Or(cmp.Compare(a.Token, b.Token), cmp.Compare(a.Start, b.Start))
}

// checkPair returns nil unless two intervals of one lock, in either order, conflict by more than tolerance.
func checkPair(first, second Interval, tolerance time.Duration) *Violation {
	if compareIntervals(first, second) > 0 {
		first, second = second, first
	}
	switch {
	case first.Token != 0 && first.Token == second.Token:
		return &Violation{DuplicateToken, first, second}
	case !first.Mode.ConflictsWith(second.Mode):
	case second.End < first.Start-tolerance:
		return &Violation{DecreasingToken, first, second}
	case second.Start < first.End-tolerance:
		return &Violation{TwoHolders, first, second}
	}
	return nil
}
