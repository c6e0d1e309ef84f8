package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

var jsonFormat = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// jsonCodec is the connect.Codec with that name. Unlike the default, it rejects
// a misspelled field, and writes fields such as "held": false.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return jsonFormat.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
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

func (s *Server) serveWatch(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	serveStream(s, writer, request, func(sendState func(*meridianv1.LockState) error) error {
		return s.service.WatchLock(request.Context(), &meridianv1.WatchRequest{Lock: query.Get("lock"), Heartbeats: query.Has("heartbeats")}, sendState)
	})
}

func (s *Server) servePrefixWatch(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	serveStream(s, writer, request, func(sendUpdate func(*meridianv1.PrefixUpdate) error) error {
		call := &meridianv1.WatchPrefixRequest{Prefix: query.Get("prefix"), Cursor: query.Get("cursor"), Heartbeats: query.Has("heartbeats")}
		return s.service.FollowPrefix(request.Context(), call, sendUpdate)
	})
}

// serveStream writes the messages of runCall as one JSON object per line, for callers that
// cannot decode the binary envelopes of a stream.
func serveStream[Message proto.Message](s *Server, writer http.ResponseWriter, request *http.Request, runCall func(sendMessage func(Message) error) error) {
	writer.Header().Set("Content-Type", "application/x-ndjson")
	encoder, hasStarted := json.NewEncoder(writer), false
	err := runCall(func(message Message) error {
		line, err := jsonFormat.Marshal(message)
		if err != nil {
			return err
		}
		hasStarted = true
		return errors.Join(encoder.Encode(json.RawMessage(line)), http.NewResponseController(writer).Flush())
	})
	if !hasStarted {
		s.writeError(writer, request, err)
	} else if rejection, ok := errors.AsType[*connect.Error](err); ok {
		_ = encoder.Encode(map[string]string{"code": rejection.Code().String(), "message": rejection.Message()})
	}
}
