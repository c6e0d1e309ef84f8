package redundancy

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxGapCount bounds the skipped ranges whose envelopes are still delivered if they arrive.
	// Those of an older range count as lost, and their senders retry.
	maxGapCount = 256
	// maxHeldSize exceeds what a sender copies at one time.
	maxHeldSize = 2 * maxBufferSize
)

// window records which sequences of one sending channel have arrived.
type window struct {
	// Every sequence below next has been delivered or is in gaps, which is sorted.
	next uint64
	gaps []gap
	// The sender no longer copies the sequences below firstCopied, which does not exceed next.
	firstCopied uint64
	// held has the incomplete envelopes, and the complete ones above next. They cost heldSize bytes.
	held     map[uint64]*assembly
	heldSize int
}

// gap is the range of sequences [start, end).
type gap struct{ start, end uint64 }

func newWindow(sequence uint64) *window {
	return &window{next: sequence, gaps: []gap{{0, sequence}}, firstCopied: sequence, held: map[uint64]*assembly{}}
}

// getFirstNeeded returns the lowest missing sequence that the sender may still copy.
func (w *window) getFirstNeeded() uint64 {
	if index := slices.IndexFunc(w.gaps, func(g gap) bool { return g.end > w.firstCopied }); index >= 0 {
		return max(w.gaps[index].start, w.firstCopied)
	}
	return w.next
}

// findGap returns the index of the gap that has sequence, or -1.
func (w *window) findGap(sequence uint64) int {
	return slices.IndexFunc(w.gaps, func(g gap) bool { return g.start <= sequence && sequence < g.end })
}

// addGap skips the sequences from next to end, if there are any.
func (w *window) addGap(end uint64) {
	w.insertGap(len(w.gaps), gap{w.next, end})
	w.next = max(w.next, end)
}

// insertGap ignores an empty gap, and forgets the oldest beyond maxGapCount.
func (w *window) insertGap(index int, skipped gap) {
	if skipped.start < skipped.end {
		w.gaps = slices.Insert(w.gaps, index, skipped)
		w.gaps = w.gaps[max(len(w.gaps)-maxGapCount, 0):]
	}
}

// markDelivered reports whether sequence, which must not exceed next, was not delivered before.
func (w *window) markDelivered(sequence uint64) (isFirst bool) {
	w.removeAssembly(sequence)
	if sequence == w.next {
		w.next++
		return true
	}
	index := w.findGap(sequence)
	if index < 0 {
		return false
	}
	before := gap{w.gaps[index].start, sequence}
	if w.gaps[index].start = sequence + 1; w.gaps[index].start == w.gaps[index].end {
		w.gaps = slices.Delete(w.gaps, index, index+1)
	}
	w.insertGap(index, before)
	return true
}

// ensureAssembly returns nil if sequence is delivered, or w is full.
func (w *window) ensureAssembly(sequence uint64, size int) *assembly {
	if w.held[sequence] == nil && w.heldSize+size <= maxHeldSize && (sequence >= w.next || w.findGap(sequence) >= 0) {
		w.held[sequence] = &assembly{size: size}
		w.heldSize += size + entryOverhead
	}
	return w.held[sequence]
}

func (w *window) removeAssembly(sequence uint64) {
	if a := w.held[sequence]; a != nil {
		w.heldSize -= a.size + entryOverhead
		delete(w.held, sequence)
	}
}

// assembly collects the fragments of one envelope.
type assembly struct {
	size, receivedSize int
	encoding           []byte
	hasFragment        []bool
	completedAt        time.Time
	// envelope is set if it is complete and waits for an earlier one.
	envelope *peerpb.Envelope
}

func (a *assembly) isComplete() bool { return !a.completedAt.IsZero() }

// addFragment reports whether fragment was the last missing one.
func (a *assembly) addFragment(fragment *peerpb.Fragment) (isLast bool) {
	if a.encoding == nil {
		a.encoding, a.hasFragment = make([]byte, a.size), make([]bool, a.size/fragmentSize+1)
	}
	if a.hasFragment[fragment.Index] {
		return false
	}
	a.hasFragment[fragment.Index] = true
	a.receivedSize += copy(a.encoding[fragment.Index*fragmentSize:], fragment.Data)
	return a.receivedSize == a.size
}
