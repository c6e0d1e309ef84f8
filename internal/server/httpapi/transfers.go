package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cinderholt/meridian/internal/protocol"
)

// sizeLimitedBody reports an oversized request as invalid. Connect would report
// RESOURCE_EXHAUSTED, which tells the caller to try again.
type sizeLimitedBody struct{ io.ReadCloser }

func (b sizeLimitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request's body must not be larger than %d bytes", tooLarge.Limit))
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		err = newDisconnectError()
	}
	return count, err
}

// limitTransfers bounds the size of a request and the duration of each transfer.
// The timeouts of http.Server would also bound waits and watches.
func limitTransfers(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request = new(*request) // net/http inspects the Body of the original.
		request.Body = sizeLimitedBody{http.MaxBytesReader(writer, request.Body, protocol.MaxFrameSize)}
		controller, isLazy := http.NewResponseController(writer), request.ProtoMajor == 2
		if request.ContentLength != 0 {
			// The deadline has no effect once the whole body has been read.
			readDeadline := &deadline{setDeadline: controller.SetReadDeadline, timeout: timeout, isLazy: isLazy}
			readDeadline.start()
			defer readDeadline.stopTimer()
		}
		limited := &deadlineWriter{
			ResponseWriter: writer, controller: controller,
			deadline: deadline{setDeadline: controller.SetWriteDeadline, timeout: timeout, isLazy: isLazy},
		}
		// net/http writes unflushed data after the handler has returned.
		defer limited.deadline.applyNow()
		next.ServeHTTP(limited, request)
	})
}

// deadline limits the transfers of one request in one direction. Only the
// handler may call its methods, and it must stop the timer before it returns.
type deadline struct {
	// setDeadline fails only on a closed connection, where transfers fail too.
	setDeadline func(time.Time) error
	timeout     time.Duration
	// isLazy postpones setDeadline until the deadline has passed. With HTTP/2, each
	// call is a message to the one goroutine that handles all the connection's frames.
	isLazy bool

	// expiresAt is zero between transfers.
	expiresAt time.Time
	timer     *time.Timer
	callback  sync.WaitGroup
}

// start has no effect during a transfer.
func (d *deadline) start() {
	if !d.expiresAt.IsZero() {
		return
	}
	if d.expiresAt = time.Now().Add(d.timeout); !d.isLazy {
		_ = d.setDeadline(d.expiresAt)
		return
	}
	d.callback.Add(1)
	d.timer = time.AfterFunc(d.timeout, func() {
		defer d.callback.Done()
		_ = d.setDeadline(d.expiresAt)
	})
}

// stopTimer reports whether it prevented a call of setDeadline.
func (d *deadline) stopTimer() bool {
	wasPending := d.timer != nil && d.timer.Stop()
	if wasPending {
		d.callback.Done()
	}
	d.callback.Wait()
	return wasPending
}

// applyNow passes a postponed deadline to net/http.
func (d *deadline) applyNow() {
	if d.stopTimer() {
		_ = d.setDeadline(d.expiresAt)
	}
}

func (d *deadline) clear() {
	if !d.expiresAt.IsZero() && !d.stopTimer() {
		_ = d.setDeadline(time.Time{})
	}
	d.expiresAt = time.Time{}
}

// deadlineWriter has a write deadline from a Write until the next Flush, or the
// end of the response.
type deadlineWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	deadline   deadline
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	w.deadline.start()
	return w.ResponseWriter.Write(data)
}

func (w *deadlineWriter) Flush() {
	if w.controller.Flush() == nil {
		w.deadline.clear()
	}
}
