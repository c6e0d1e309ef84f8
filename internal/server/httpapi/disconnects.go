package httpapi

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/rpcadapter"
)

var errInputClosed = errors.New("the caller closed its side of the connection before the call had an outcome")

// newDisconnectError is for a caller that may still read. Connect would answer CANCELED, without a status.
func newDisconnectError() error {
	return rpcadapter.ConvertFailure(meridianv1.Status_STATUS_UNAVAILABLE, errInputClosed)
}

func convertDisconnects(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if errors.Is(err, context.Canceled) {
			return nil, newDisconnectError()
		}
		return response, err
	}
}
