package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// changeOverhead is the memory of an entry of a changeLog, besides its name.
const changeOverhead = 16

// changeLog numbers the changes to a set of locks, and retains the names of the latest ones. It stores
// no state: a change is sent with its lock's current state, so a late reader skips the superseded ones.
type changeLog struct {
	// The last element of names belongs to sequence.
	names []string
	// oldSequence is the sequence at the last call of dropOldChanges.
	sequence, oldSequence uint64
	// Invariant: size <= MaxSize, in bytes.
	size, maxSize int
}

func (l *changeLog) addChange(name string) {
	l.names, l.sequence, l.size = append(l.names, name), l.sequence+1, l.size+len(name)+changeOverhead
	for l.size > l.maxSize {
		l.dropFirstChange()
	}
}

func (l *changeLog) dropFirstChange() {
	l.size -= len(l.names[0]) + changeOverhead
	l.names[0], l.names = "", l.names[1:]
}

// dropOldChanges drops the changes up to sentSequence that precede its last call. So the logs of
// thousands of quiet namespaces do not each fill up to their limit.
func (l *changeLog) dropOldChanges(sentSequence uint64) {
	for uint64(len(l.names)) > l.sequence-min(l.oldSequence, sentSequence) {
		l.dropFirstChange()
	}
	if l.oldSequence = l.sequence; len(l.names) == 0 {
		l.names = nil
	}
}

// retainsChangesAfter reports whether the log retains every change that follows sequence.
func (l *changeLog) retainsChangesAfter(sequence uint64) bool {
	return l.sequence-sequence <= uint64(len(l.names))
}

// listChangesAfter requires retainsChangesAfter(sequence).
func (l *changeLog) listChangesAfter(sequence uint64) []string {
	return l.names[len(l.names)-int(l.sequence-sequence):]
}

// changePage has the current state of each lock in a run of changeCount changes.
type changePage struct {
	states      []*meridianv1.LockState
	changeCount uint64
	size        int
}

// readChanges returns the first page of the changes to names, in the form of a prefix update.
func (t *Table) readChanges(names []string) (page changePage) {
	isIncluded := map[string]bool{}
	for _, name := range names {
		if !isIncluded[name] {
			if page.size >= protocol.MaxPrefixUpdateSize {
				break
			}
			state := trimState(t.describeLock(name, ""))
			isIncluded[name], page.states, page.size = true, append(page.states, state), page.size+state.SizeVT()
		}
		page.changeCount++
	}
	return page
}

// trimState clears the fields of state that can change without a new holder or value.
func trimState(state *meridianv1.LockState) *meridianv1.LockState {
	state.WaiterCount, state.Revision, state.HeldMs = 0, 0, 0
	for _, holder := range state.Holders {
		holder.HeldMs = 0
	}
	return state
}
