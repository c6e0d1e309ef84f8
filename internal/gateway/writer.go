package gateway

import (
	"slices"
	"sync"

	"github.com/cinderholt/meridian/internal/eventloop"
	"github.com/cinderholt/meridian/internal/knob"
)

// Up to maxInlineWrites of up to maxInlineSize bytes cost the router's thread about
// as much as waking a shard.
var maxInlineWrites = knob.Int("INL", 1)

const (
	maxInlineSize = 4 << 10
)

// writer writes the output of one shard's connections. No write blocks, so a slow
// client delays no other.
type writer struct {
	loop *eventloop.Loop
	// writeTask is the method value of writeQueued, allocated once.
	writeTask func()
	// ready lists the connections that have needed a writer since the last flush.
	// It belongs to the router's thread.
	ready []*connection
	// writing belongs to the loop.
	writing []*connection

	mutex sync.Mutex
	// queued has a connection at most once. Invariant: writeTask is posted if it is not empty.
	queued []*connection
}

func newWriter(loop *eventloop.Loop) *writer {
	w := &writer{loop: loop}
	w.writeTask = w.writeQueued
	return w
}

func (w *writer) addReady(connection *connection) { w.ready = append(w.ready, connection) }

func (w *writer) flushReady() {
	if len(w.ready) == 0 {
		return
	}
	if len(w.ready) <= maxInlineWrites && w.loop.IsAsleep() && !slices.ContainsFunc(w.ready, hasLargeOutput) {
		writeOutputs(w.ready)
	} else {
		w.enqueue(w.ready...)
	}
	clear(w.ready)
	w.ready = w.ready[:0]
}

func hasLargeOutput(connection *connection) bool { return connection.output.exceedsSize(maxInlineSize) }

// enqueue never blocks, and any goroutine may call it.
func (w *writer) enqueue(connections ...*connection) {
	w.mutex.Lock()
	wasEmpty := len(w.queued) == 0
	w.queued = append(w.queued, connections...)
	w.mutex.Unlock()
	if wasEmpty {
		w.loop.Post(w.writeTask)
	}
}

func (w *writer) writeQueued() {
	w.mutex.Lock()
	w.writing, w.queued = w.queued, w.writing[:0]
	w.mutex.Unlock()
	writeOutputs(w.writing)
	clear(w.writing)
}

func writeOutputs(connections []*connection) {
	for _, connection := range connections {
		connection.writeOutput()
	}
}
