package redundancy

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/peerpb"
)

const (
	// Sequences that differ by maxSequenceDistance or more are from different channels.
	maxSequenceDistance = 1 << 24
	// maxWindowCount allows for the delayed envelopes of a peer's previous process.
	maxWindowCount = 2
	// maxGapCount bounds the skipped ranges whose envelopes are still delivered if they arrive.
	maxGapCount = 256
	// maxHeldSize exceeds what a sender copies at one time.
	maxHeldSize = 2 * maxBufferSize
	// maxReorderDelay exceeds the difference between the one-way delays of two paths.
	maxReorderDelay = 300 * time.Millisecond
)

// receiver merges one lane's envelopes from TCP with their copies.
//
// Invariant: it delivers each sequence of a window at most once. If isOrdered is set, a
// copy waits for the earlier envelopes that the sender still copies, because an owner
// refuses a command that a later one of its session has overtaken. TCP overtakes them only
// when it changes its connection or relay. Its envelopes then wait for maxReorderDelay, if
// copies are expected.
type receiver struct {
	isOrdered bool
	// windows has the most recently used one first.
	windows []*window
	ready   []*peerpb.Envelope
}

// window is the state for the sequences of one sending channel.
type window struct {
	// Every sequence below next has been delivered or is in gaps, which is sorted.
	next uint64
	gaps []gap
	// held has the copies from next on, which cost heldSize bytes.
	held     map[uint64]*assembly
	heldSize int
	// waitingSince is when an envelope from TCP was first held. lastWaiting is the latest such sequence.
	waitingSince time.Time
	lastWaiting  uint64
}

// gap is the range of sequences [start, end).
type gap struct{ start, end uint64 }

// assembly collects the fragments of one envelope.
type assembly struct {
	size         int
	encoding     []byte
	hasFragment  []bool
	missingCount int
	// envelope is set from when it is complete until it is delivered.
	envelope *peerpb.Envelope
}

func (r *receiver) getAcknowledgement() uint64 {
	if len(r.windows) == 0 {
		return 0
	}
	return r.windows[0].next
}

// selectWindow returns the window for sequence. A new one starts there.
func (r *receiver) selectWindow(sequence uint64) *window {
	for i, w := range r.windows {
		if max(sequence, w.next)-min(sequence, w.next) < maxSequenceDistance {
			r.windows[0], r.windows[i] = w, r.windows[0]
			return w
		}
	}
	w := &window{next: sequence, gaps: []gap{{0, sequence}}, held: map[uint64]*assembly{}}
	r.windows = slices.Insert(r.windows[:min(len(r.windows), maxWindowCount-1)], 0, w)
	return w
}

func (r *receiver) addEnvelope(envelope *peerpb.Envelope, expectsCopies bool, now time.Time) {
	w := r.selectWindow(envelope.Sequence)
	if expectsCopies && envelope.Sequence > w.next && r.holdEnvelope(w, envelope, now) {
		return
	}
	r.skipTo(w, envelope.Sequence)
	switch {
	case envelope.Sequence == w.next:
		w.removeAssembly(w.next)
		w.next++
		r.ready = append(r.ready, envelope)
		r.releaseComplete(w)
	case w.fillGap(envelope.Sequence):
		r.ready = append(r.ready, envelope)
	}
}

// holdEnvelope treats an envelope from TCP as a complete copy, if w has room for it.
func (r *receiver) holdEnvelope(w *window, envelope *peerpb.Envelope, now time.Time) (isHeld bool) {
	a := w.ensureAssembly(envelope.Sequence, envelope.SizeVT())
	if a == nil {
		return false
	}
	if w.lastWaiting < w.next {
		w.waitingSince = now
	}
	if w.lastWaiting = max(w.lastWaiting, envelope.Sequence); a.missingCount > 0 {
		r.completeAssembly(w, a, envelope)
	}
	return true
}

func (r *receiver) releaseOverdue(now time.Time) {
	for _, w := range r.windows {
		if now.Sub(w.waitingSince) >= maxReorderDelay {
			r.skipTo(w, w.lastWaiting)
		}
	}
}

func (r *receiver) addFragment(fragment *peerpb.Fragment) error {
	size, offset := int(fragment.Size), int(fragment.Index)*fragmentSize
	if size > maxBufferSize || offset >= size || len(fragment.Data) != min(size-offset, fragmentSize) ||
		uint64(fragment.PredecessorCount) > min(fragment.Sequence, maxBufferSize/entryOverhead) {
		return fmt.Errorf("fragment %d (%d bytes, %d predecessors) of an envelope of %d bytes is invalid",
			fragment.Index, len(fragment.Data), fragment.PredecessorCount, size)
	}
	firstCopied := fragment.Sequence - uint64(fragment.PredecessorCount)
	w := r.selectWindow(firstCopied)
	r.skipTo(w, firstCopied)
	a := w.ensureAssembly(fragment.Sequence, size)
	if a == nil || a.size != size || !a.addFragment(fragment) {
		return nil
	}
	envelope := &peerpb.Envelope{}
	if err := envelope.UnmarshalVTUnsafe(a.encoding); err != nil {
		w.removeAssembly(fragment.Sequence)
		return fmt.Errorf("decode envelope: %w", err)
	}
	r.completeAssembly(w, a, envelope)
	return nil
}

// addFragment reports whether fragment was the last missing one.
func (a *assembly) addFragment(fragment *peerpb.Fragment) (isLast bool) {
	if a.missingCount > 0 && a.encoding == nil {
		a.encoding, a.hasFragment = make([]byte, a.size), make([]bool, a.missingCount)
	}
	if a.missingCount == 0 || a.hasFragment[fragment.Index] {
		return false
	}
	copy(a.encoding[fragment.Index*fragmentSize:], fragment.Data)
	a.hasFragment[fragment.Index] = true
	a.missingCount--
	return a.missingCount == 0
}

func (r *receiver) completeAssembly(w *window, a *assembly, envelope *peerpb.Envelope) {
	if a.envelope, a.missingCount = envelope, 0; !r.isOrdered {
		r.deliverAssembly(a)
	}
	r.releaseComplete(w)
}

func (r *receiver) deliverAssembly(a *assembly) {
	if a.envelope != nil {
		r.ready, a.envelope = append(r.ready, a.envelope), nil
	}
}

// releaseComplete delivers the copies that no longer wait for an earlier envelope.
func (r *receiver) releaseComplete(w *window) {
	for a := w.held[w.next]; a != nil && a.missingCount == 0; a = w.held[w.next] {
		r.deliverAssembly(a)
		w.removeAssembly(w.next)
		w.next++
	}
}

// skipTo stops waiting for the envelopes below end.
func (r *receiver) skipTo(w *window, end uint64) {
	if end <= w.next {
		return
	}
	stops := []uint64{end}
	for sequence, a := range w.held {
		if sequence < end && a.missingCount == 0 {
			stops = append(stops, sequence)
		} else if sequence < end {
			w.removeAssembly(sequence)
		}
	}
	slices.Sort(stops)
	for _, stop := range stops {
		if stop > w.next {
			w.insertGap(len(w.gaps), gap{w.next, stop})
			w.next = stop
			r.releaseComplete(w)
		}
	}
}

// ensureAssembly returns nil if w does not take copies of sequence.
func (w *window) ensureAssembly(sequence uint64, size int) *assembly {
	if w.held[sequence] == nil && sequence >= w.next && w.heldSize+size <= maxHeldSize {
		w.held[sequence] = &assembly{size: size, missingCount: (size + fragmentSize - 1) / fragmentSize}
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

// insertGap ignores an empty gap, and forgets the oldest beyond maxGapCount.
func (w *window) insertGap(index int, skipped gap) {
	if skipped.start < skipped.end {
		w.gaps = slices.Insert(w.gaps, index, skipped)
		w.gaps = w.gaps[max(len(w.gaps)-maxGapCount, 0):]
	}
}

// fillGap reports whether sequence was skipped, and records it as delivered.
func (w *window) fillGap(sequence uint64) bool {
	index := slices.IndexFunc(w.gaps, func(g gap) bool { return g.start <= sequence && sequence < g.end })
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
