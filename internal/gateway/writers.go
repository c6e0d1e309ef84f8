package gateway

import (
	"context"
	"runtime"
	"slices"
)

const (
	// connectionsPerTask is the number of socket writes that share one wake-up of
	// a writer. The last of them waits about 0.1 ms for the others.
	connectionsPerTask = 16
	minWriterCount     = 2
	maxQueuedTasks     = 4096
	// Up to maxInlineWrites of up to maxInlineSize bytes cost the router's thread
	// about as much as waking a writer.
	maxInlineWrites = 3
	maxInlineSize   = 4 << 10
)

// writerPool writes connections' output. A task is a list of connections, linked
// by nextInTask. No write blocks a pool goroutine, so a slow client delays no other.
type writerPool struct {
	tasks chan *connection
	// ready and acknowledging list the connections that have needed a writer since the last flush.
	// They belong to the router's thread.
	ready, acknowledging []*connection
}

func startWriterPool(lifetime context.Context) *writerPool {
	p := &writerPool{tasks: make(chan *connection, maxQueuedTasks)}
	// Writers on every processor would delay the peer messages of the next commit.
	for range max(minWriterCount, runtime.GOMAXPROCS(0)/2) {
		go func() {
			for {
				select {
				case task := <-p.tasks:
					runWriteTask(task)
				case <-lifetime.Done():
					return
				}
			}
		}()
	}
	return p
}

// addReady writes acknowledgements last within one flush, because a caller has work to do only after a grant or a read.
func (p *writerPool) addReady(connection *connection, isUrgent bool) {
	if isUrgent {
		p.ready = append(p.ready, connection)
	} else {
		p.acknowledging = append(p.acknowledging, connection)
	}
}

func (p *writerPool) dispatchReady() {
	p.ready = append(p.ready, p.acknowledging...)
	clear(p.acknowledging)
	p.acknowledging = p.acknowledging[:0]
	for start := 0; start < len(p.ready); start += connectionsPerTask {
		task := p.ready[start:min(start+connectionsPerTask, len(p.ready))]
		for i, next := range task[1:] {
			task[i].nextInTask = next
		}
		if len(p.ready) <= maxInlineWrites && !slices.ContainsFunc(task, hasLargeOutput) {
			runWriteTask(task[0])
		} else {
			p.dispatchTask(task[0])
		}
	}
	clear(p.ready)
	p.ready = p.ready[:0]
}

func hasLargeOutput(connection *connection) bool { return connection.output.exceedsSize(maxInlineSize) }

// dispatchTask never blocks, and any goroutine may call it.
func (p *writerPool) dispatchTask(task *connection) {
	select {
	case p.tasks <- task:
	default:
		go runWriteTask(task)
	}
}

func runWriteTask(connection *connection) {
	batch := allocateOutputBatch()
	defer batch.sendAndRelease()
	connection.prefetchWrite()
	for connection != nil {
		// After writeOutput the connection may be in another task.
		next := connection.nextInTask
		connection.nextInTask = nil
		if next != nil {
			next.prefetchWrite()
		}
		connection.writeOutput(batch)
		connection = next
	}
}
