package httpapi

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

var jsonFormat = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// jsonCodec is the connect.Codec with that name. Unlike the default, it rejects
// a misspelled field, and writes fields such as "held": false.
type jsonCodec struct {
	name  string
	queue *decodingQueue
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return jsonFormat.Marshal(message.(proto.Message))
}

func (c jsonCodec) Unmarshal(data []byte, message any) error {
	return c.queue.decodeMessage(protojson.Unmarshal, data, message)
}

// rejectForms explains the content type that curl sends by default, which
// Connect would reject with an empty response.
func (s *Server) rejectForms(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if contentType := request.Header.Get("Content-Type"); contentType == "application/x-www-form-urlencoded" {
			s.writeError(writer, request, connect.NewError(connect.CodeInvalidArgument,
				fmt.Errorf("the Content-Type (%s) must be application/json", contentType)))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// writeError answers in the protocol of request, or else in JSON.
func (s *Server) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = s.errorWriter.Write(writer, request, err) // It fails only if the caller has disconnected.
}
