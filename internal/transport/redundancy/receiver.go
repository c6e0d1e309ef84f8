package redundancy

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// Sequences that differ by maxSequenceDistance or more are from different channels.
	maxSequenceDistance = 1 << 24
	// maxWindowCount allows for the delayed envelopes of a peer's previous process.
	maxWindowCount = 2
	// maxReorderDelay exceeds the difference between the one-way delays of two paths.
	maxReorderDelay = 300 * time.Millisecond
)

// receiver merges one lane's envelopes from TCP with their copies.
//
// Invariant: it delivers each sequence of a window at most once. If isOrdered is set, an
// envelope waits for the earlier ones that the sender still copies, because an owner rejects
// a command that a later one of its session has overtaken. That takes milliseconds unless
// all copies are lost, and then the wait ends after maxReorderDelay.
type receiver struct {
	isOrdered bool
	// windows has the most recently used one first.
	windows []*window
	ready   []*peerpb.Envelope
}

func (r *receiver) getAcknowledgement() uint64 {
	if len(r.windows) == 0 {
		return 0
	}
	return r.windows[0].getFirstNeeded()
}

// selectWindow returns the window for sequence. A new one starts there.
func (r *receiver) selectWindow(sequence uint64) *window {
	for i, w := range r.windows {
		if max(sequence, w.next)-min(sequence, w.next) < maxSequenceDistance {
			r.windows[0], r.windows[i] = w, r.windows[0]
			return w
		}
	}
	r.windows = slices.Insert(r.windows[:min(len(r.windows), maxWindowCount-1)], 0, newWindow(sequence))
	return r.windows[0]
}

// addEnvelope takes an envelope from TCP, which overtakes others only when it changes its
// connection or relay. It waits for them only if expectsCopies is set.
func (r *receiver) addEnvelope(envelope *peerpb.Envelope, expectsCopies bool, now time.Time) {
	w := r.selectWindow(envelope.Sequence)
	if expectsCopies && envelope.Sequence > w.next {
		if a := w.ensureAssembly(envelope.Sequence, envelope.SizeVT()); a != nil {
			r.completeAssembly(w, envelope.Sequence, envelope, now)
			return
		}
	}
	r.skipTo(w, envelope.Sequence)
	r.deliverOnce(w, envelope.Sequence, envelope)
}

func (r *receiver) addFragment(fragment *peerpb.Fragment, now time.Time) error {
	size, offset := int(fragment.Size), int(fragment.Index)*fragmentSize
	if size > maxBufferSize || offset >= size || len(fragment.Data) != min(size-offset, fragmentSize) ||
		uint64(fragment.PredecessorCount) > min(fragment.Sequence, maxBufferSize/entryOverhead) {
		return fmt.Errorf("fragment %d (%d bytes, %d predecessors) of an envelope of %d bytes is invalid",
			fragment.Index, len(fragment.Data), fragment.PredecessorCount, size)
	}
	firstCopied := fragment.Sequence - uint64(fragment.PredecessorCount)
	w := r.selectWindow(firstCopied)
	w.firstCopied = max(w.firstCopied, firstCopied)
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
	r.completeAssembly(w, fragment.Sequence, envelope, now)
	return nil
}

// completeAssembly does nothing for an assembly that is already complete.
func (r *receiver) completeAssembly(w *window, sequence uint64, envelope *peerpb.Envelope, now time.Time) {
	switch a := w.held[sequence]; {
	case a.isComplete():
	case sequence <= w.next:
		r.deliverOnce(w, sequence, envelope)
	case r.isOrdered:
		a.completedAt, a.envelope = now, envelope
	default:
		a.completedAt, r.ready = now, append(r.ready, envelope)
	}
}

// deliverOnce takes an envelope that waits for no other, so sequence must not exceed w.next.
func (r *receiver) deliverOnce(w *window, sequence uint64, envelope *peerpb.Envelope) {
	if w.markDelivered(sequence) {
		r.ready = append(r.ready, envelope)
		r.releaseComplete(w)
	}
}

// releaseComplete delivers the envelopes that no longer wait for an earlier one.
func (r *receiver) releaseComplete(w *window) {
	for a := w.held[w.next]; a != nil && a.isComplete(); a = w.held[w.next] {
		if w.markDelivered(w.next); a.envelope != nil {
			r.ready = append(r.ready, a.envelope)
		}
	}
}

// skipTo stops waiting for the envelopes below end.
func (r *receiver) skipTo(w *window, end uint64) {
	if end <= w.next {
		return
	}
	stops := []uint64{end}
	for sequence, a := range w.held {
		if sequence < end && a.isComplete() {
			stops = append(stops, sequence)
		}
	}
	slices.Sort(stops)
	for _, stop := range stops {
		w.addGap(stop)
		r.releaseComplete(w)
	}
}

// runTimers ends the waits of maxReorderDelay, and drops the assemblies that will get no more fragments.
func (r *receiver) runTimers(now time.Time) {
	for _, w := range r.windows {
		var lastOverdue uint64
		for sequence, a := range w.held {
			if sequence < w.firstCopied {
				w.removeAssembly(sequence)
			} else if a.isComplete() && now.Sub(a.completedAt) >= maxReorderDelay {
				lastOverdue = max(lastOverdue, sequence)
			}
		}
		r.skipTo(w, lastOverdue)
	}
}
