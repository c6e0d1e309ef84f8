package routing

// A frame can have thousands of watches or status queries, which the router handles itself, outside
// every group's flow control. It does such work in slices, and handles its other input between them.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
)

const (
	// Beyond maxQueuedSlices, each new slice runs the oldest at once. That bounds the memory.
	maxQueuedSlices = 4096
	// Removing watchesPerSlice watches takes about as long as a full run of requests.
	watchesPerSlice = 256
)

// localWork holds the slices that wait for their turn, in order.
type localWork struct {
	slices      []func()
	isScheduled bool
}

func (r *Router) queueSlice(slice func()) {
	if r.work.slices = append(r.work.slices, slice); len(r.work.slices) > maxQueuedSlices {
		r.runOldestSlice()
	}
	r.scheduleSlice()
}

func (r *Router) scheduleSlice() {
	if r.work.isScheduled || len(r.work.slices) == 0 {
		return
	}
	r.work.isScheduled = true
	r.environment.RunInBackground(func() error { return nil }, func(error) {
		r.runOldestSlice()
		r.work.isScheduled = false
		r.scheduleSlice()
	})
}

func (r *Router) runOldestSlice() {
	oldest := r.work.slices[0]
	r.work.slices[0], r.work.slices = nil, r.work.slices[1:]
	oldest()
}

// submitLocalRun keeps the order of a connection's local requests. An ordinary client's never wait.
func (r *Router) submitLocalRun(connection *Connection, items []byte) {
	if connection.queuedRunCount == 0 && len(items) < flowcontrol.Quantum/4 {
		r.handleLocalRun(connection, items)
		return
	}
	connection.queuedRunCount++
	queued := slices.Clone(items)
	r.queueSlice(func() {
		if connection.queuedRunCount--; !connection.isClosed {
			r.handleLocalRun(connection, queued)
		}
	})
}

func (r *Router) handleLocalRun(connection *Connection, items []byte) {
	forEachRequest(items, func(request *meridianv1.Request, item []byte) { r.handleLocalRequest(connection, request, item) })
}

// removeWatches ends those of a closed connection.
func (r *Router) removeWatches(watches []*watch) {
	if len(watches) > watchesPerSlice {
		for chunk := range slices.Chunk(watches, watchesPerSlice) {
			r.queueSlice(func() { r.removeWatches(chunk) })
		}
		return
	}
	for _, watch := range watches {
		if watch.subscription != nil {
			r.watches.removeWatch(watch)
		}
	}
}
