package httpfence

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync"
)

const (
	// bufferedPrefixSize is how many bytes of a response net/http certainly buffers without writing to the socket.
	bufferedPrefixSize = 1 << 10
	// maxChunkSize bounds the copy that a read or a write needs.
	maxChunkSize = 256 << 10
)

// interruptibleWriter is a ResponseWriter whose calls return as soon as claimCtx ends. A write deadline is not
// enough if the peer has stopped reading: HTTP/2 queues the stream's reset behind the blocked frame,
// and TLS replaces the deadline to send its closing alert.
type interruptibleWriter struct {
	http.ResponseWriter
	claimCtx     context.Context
	prefixSize   int
	chunk        []byte
	runningCalls sync.WaitGroup
}

// Header returns a detached map after an interruption, because the abandoned call may still read the real one.
func (w *interruptibleWriter) Header() http.Header {
	if w.claimCtx.Err() != nil {
		return http.Header{}
	}
	return w.ResponseWriter.Header()
}

func (w *interruptibleWriter) WriteHeader(status int) {
	if w.claimCtx.Err() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *interruptibleWriter) Write(data []byte) (writtenSize int, err error) {
	if err := context.Cause(w.claimCtx); err != nil {
		return 0, err
	}
	// The first write also copies the header, which the handler may change after an interruption.
	if w.prefixSize < bufferedPrefixSize {
		writtenSize, err = w.ResponseWriter.Write(data[:min(len(data), bufferedPrefixSize-w.prefixSize)])
		w.prefixSize += writtenSize
	}
	for err == nil && writtenSize < len(data) {
		// An abandoned call must not read data, which the handler may reuse.
		w.chunk = append(w.chunk[:0], data[writtenSize:min(len(data), writtenSize+maxChunkSize)]...)
		if err = w.runCall(w.writeChunk); err == nil {
			writtenSize += len(w.chunk)
		}
	}
	return writtenSize, err
}

func (w *interruptibleWriter) writeChunk() error {
	_, err := w.ResponseWriter.Write(w.chunk)
	return err
}

// FlushError implements http.ResponseController's Flush.
func (w *interruptibleWriter) FlushError() error {
	if w.prefixSize == 0 {
		_, _ = w.Write(nil) // It copies the header. The flush reports any lasting error.
	}
	return w.runCall(http.NewResponseController(w.ResponseWriter).Flush)
}

func (w *interruptibleWriter) Flush() { _ = w.FlushError() }

func (w *interruptibleWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if err := context.Cause(w.claimCtx); err != nil {
		return nil, nil, err
	}
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *interruptibleWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *interruptibleWriter) runCall(call func() error) error {
	_, err := runInterruptibly(w.claimCtx, w.runningCalls.Go, func() (int, error) { return 0, call() })
	return err
}
