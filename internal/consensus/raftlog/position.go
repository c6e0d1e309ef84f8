// Package raftlog defines the coordinates of a replicated log. The types are
// distinct, so that the compiler rejects a term where an index is expected.
//
// Raft's safety rests on one leader per term. Restored disks could use a term twice, so
// terms are divided into timelines, and a group that may have been restored moves to a random one.
package raftlog

// Term is a Raft term. It has at most one leader.
type Term uint64

// Index is the number of an entry in a log.
type Index uint64

// Position identifies a log entry. Two logs that have an entry at one position
// are equal up to it.
type Position struct {
	Term  Term
	Index Index
}

// NewPosition converts the fields of a message or a file.
func NewPosition(term, index uint64) Position { return Position{Term(term), Index(index)} }

// IsBehind reports whether a log that ends at p loses Raft's up-to-date
// comparison to one that ends at other.
func (p Position) IsBehind(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// termsPerTimeline exceeds the elections that a group ever has. One that used them all
// would start a timeline needlessly, which is safe.
const termsPerTimeline = 1 << 24

// Timeline numbers a range of terms. A leader has every entry that was committed
// in its own timeline, but may lack one of an earlier timeline: a group starts a new
// one when it cannot prove that it has lost nothing.
func (t Term) Timeline() uint64 { return uint64(t / termsPerTimeline) }

// AddTimelines returns the first term of the timeline that is count after that of t.
func (t Term) AddTimelines(count uint64) Term { return Term(t.Timeline()+count) * termsPerTimeline }
