package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

const maxUnsentWatchSize = 4 << 10

// limitUnsentOutput makes a watch on a slow link skip states. Those in the socket's buffer can be neither skipped nor marked as stale.
func limitUnsentOutput(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = netio.LimitUnsentBytes(getPeer(request).getSocket(), maxUnsentWatchSize) // It fails only on a closed connection.
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) serveWatch(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	serveStream(s, writer, request, func(hasHeartbeats bool, sendState func(*meridianv1.LockState) error) error {
		return s.service.WatchLock(request.Context(), &meridianv1.WatchRequest{Lock: query.Get("lock"), Heartbeats: hasHeartbeats}, sendState)
	})
}

func (s *Server) servePrefixWatch(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	serveStream(s, writer, request, func(hasHeartbeats bool, sendUpdate func(*meridianv1.PrefixUpdate) error) error {
		call := &meridianv1.WatchPrefixRequest{Prefix: query.Get("prefix"), Cursor: query.Get("cursor"), Heartbeats: hasHeartbeats}
		return s.service.FollowPrefix(request.Context(), call, sendUpdate)
	})
}

// parseFlag returns true for a parameter that has no value.
func parseFlag(query url.Values, name string) (bool, error) {
	if !query.Has(name) {
		return false, nil
	}
	isSet, err := strconv.ParseBool(cmp.Or(query.Get(name), "true"))
	if err != nil {
		return false, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the parameter %s (%.64q) must be true, false or empty", name, query.Get(name)))
	}
	return isSet, nil
}

// serveStream writes the messages of runCall as one JSON object per line, for callers that
// cannot decode the binary envelopes of a stream.
func serveStream[Message proto.Message](s *Server, writer http.ResponseWriter, request *http.Request, runCall func(hasHeartbeats bool, sendMessage func(Message) error) error) {
	hasHeartbeats, err := parseFlag(request.URL.Query(), "heartbeats")
	if err != nil {
		s.writeError(writer, request, err)
		return
	}
	writer.Header().Set("Content-Type", "application/x-ndjson")
	encoder, hasStarted := json.NewEncoder(writer), false
	err = runCall(hasHeartbeats, func(message Message) error {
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
