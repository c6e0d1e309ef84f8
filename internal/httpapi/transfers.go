package httpapi

import (
	"net/http"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// maxBodySize exceeds the limit on one message, whose error is more specific.
const maxBodySize = 2 * protocol.MaxFrameSize

// limitTransfers bounds the size of a request and the duration of each transfer.
// The timeouts of http.Server would also bound waits and watches.
//
// Setting a deadline fails only on a closed connection, where transfers fail too.
func limitTransfers(next http.Handler) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		limited := &deadlineWriter{ResponseWriter: writer, controller: http.NewResponseController(writer)}
		if request.ContentLength != 0 {
			// The deadline has no effect once the whole body has been read.
			_ = limited.controller.SetReadDeadline(time.Now().Add(transferTimeout))
		}
		next.ServeHTTP(limited, request)
	}), maxBodySize)
}

// deadlineWriter has a write deadline from a Write until the next Flush, or the
// end of the response.
type deadlineWriter struct {
	http.ResponseWriter
	controller  *http.ResponseController
	hasDeadline bool
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	if !w.hasDeadline {
		w.hasDeadline = true
		_ = w.controller.SetWriteDeadline(time.Now().Add(transferTimeout))
	}
	return w.ResponseWriter.Write(data)
}

func (w *deadlineWriter) Flush() {
	if w.controller.Flush() == nil && w.hasDeadline {
		w.hasDeadline = false
		_ = w.controller.SetWriteDeadline(time.Time{})
	}
}
