// Package raftlog defines the coordinates of a replicated log. The types are
// distinct, so that the compiler rejects a term where an index is expected.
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
