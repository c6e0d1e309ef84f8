package httpapi

// Requests are decompressed before Connect reads them. Its own decompression cannot be charged to a
// connection, and its size limit has a retryable code and first decompresses the whole body.

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	gzipEncoding = "gzip"
	// In gRPC and in Connect's streams, each message follows a byte of flags and a big-endian uint32 length.
	envelopeHeaderSize = 5
	compressedFlag     = 1
)

func (q *decodingQueue) decompressRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Connect's own rejection has an empty Grpc-Encoding, which the C core of gRPC reports as INTERNAL.
		if encoding := request.Header.Get("Grpc-Encoding"); encoding != "" && encoding != "identity" && encoding != gzipEncoding {
			writer.Header().Set("Grpc-Accept-Encoding", gzipEncoding)
			err := connect.NewError(connect.CodeUnimplemented, fmt.Errorf("the compression %q is not supported; use %s", encoding, gzipEncoding))
			_ = connect.NewErrorWriter().Write(writer, request, err)
			return
		}
		q.decompressRequest(request, request.Context().Value(chargeKey{}).(*inputCharge))
		next.ServeHTTP(writer, request)
	})
}

// decompressRequest replaces the body of request, and adds the decompressed bytes to charge.
func (q *decodingQueue) decompressRequest(request *http.Request, charge *inputCharge) {
	if request.Header.Get("Content-Encoding") == gzipEncoding {
		request.Header = request.Header.Clone()
		request.Header.Del("Content-Encoding")
		request.Body = &convertedBody{ReadCloser: request.Body, convertNext: func(source io.Reader) (io.Reader, error) {
			data, err := q.decompressMessage(source, charge)
			return bytes.NewReader(data), err
		}}
	}
	if request.Header.Get("Grpc-Encoding") == gzipEncoding || request.Header.Get("Connect-Content-Encoding") == gzipEncoding {
		request.Body = &convertedBody{ReadCloser: request.Body, convertNext: func(source io.Reader) (io.Reader, error) { return q.decompressEnvelope(source, charge) }}
	}
}

// convertedBody is the concatenation of the results of convertNext, which returns io.EOF at the end of source.
type convertedBody struct {
	io.ReadCloser
	convertNext func(source io.Reader) (io.Reader, error)
	current     io.Reader
}

func (b *convertedBody) Read(buffer []byte) (int, error) {
	if b.current == nil {
		next, err := b.convertNext(b.ReadCloser)
		if err != nil {
			return 0, err
		}
		b.current = next
	}
	count, err := b.current.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.current, err = nil, nil
	}
	return count, err
}

func (q *decodingQueue) decompressEnvelope(source io.Reader, charge *inputCharge) (io.Reader, error) {
	header := make([]byte, envelopeHeaderSize)
	if _, err := io.ReadFull(source, header); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	message := io.LimitReader(source, int64(size))
	if header[0]&compressedFlag != 0 && size > 0 {
		data, err := q.decompressMessage(message, charge)
		if err != nil {
			return nil, err
		}
		header, message = binary.BigEndian.AppendUint32([]byte{header[0] &^ compressedFlag}, uint32(len(data))), bytes.NewReader(data)
	}
	return io.MultiReader(bytes.NewReader(header), message), nil
}

// decompressMessage returns io.EOF if source is empty.
func (q *decodingQueue) decompressMessage(source io.Reader, charge *inputCharge) (data []byte, err error) {
	q.decompressionMutex.Lock()
	defer q.decompressionMutex.Unlock()
	decompressor, err := gzip.NewReader(unlockedReader{source, &q.decompressionMutex})
	if err == nil {
		data, err = io.ReadAll(chargedBody{sizeLimitedBody{http.MaxBytesReader(nil, decompressor, protocol.MaxFrameSize)}, charge})
	}
	if err != nil && !errors.Is(err, io.EOF) && connect.CodeOf(err) == connect.CodeUnknown {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("decompress the request: %w", err))
	}
	return data, err
}

// unlockedReader releases mutex during each read, so that a slow sender delays no other call.
type unlockedReader struct {
	source io.Reader
	mutex  *sync.Mutex
}

func (r unlockedReader) Read(buffer []byte) (int, error) {
	r.mutex.Unlock()
	defer r.mutex.Lock()
	return r.source.Read(buffer)
}
