package rpcadapter

import (
	"context"
	"errors"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// responseTimeout exceeds the time for which the router retransmits a batch.
	responseTimeout = 20 * time.Second
	// The delay after a STATUS_RETRY grows by retryDelayStep with each attempt, so
	// maxAttempts take 5 s, which is several times the pause of a planned move.
	retryDelayStep = 2 * time.Millisecond
	maxAttempts    = 72
	// maxLeadDoublings bounds how far a retry's ID leads the session's last.
	maxLeadDoublings = 5
)

// execute sends request until its status is not STATUS_RETRY. A status other
// than OK and QUEUED is returned as an error.
func (c *connection) execute(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	for attemptIndex := 0; ; attemptIndex++ {
		sentAt := time.Now()
		response, err := c.transmit(ctx, request)
		if err != nil {
			return nil, err
		}
		if response.Status == meridianv1.Status_STATUS_OK || response.Status == meridianv1.Status_STATUS_QUEUED {
			return response, nil
		}
		if response.LastRequestId >= request.Id {
			// Another gateway's IDs advance by about a round trip before the retry arrives.
			c.raiseLastID(request, response.LastRequestId, time.Since(sentAt)<<min(attemptIndex+1, maxLeadDoublings))
		}
		if request.Attach != nil && response.DirectoryIndex != 0 {
			protocol.GetDirectoryPosition(response).CopyTo(request.Attach)
		}
		if err := waitForRetry(ctx, response, attemptIndex); err != nil {
			return nil, err
		}
	}
}

// transmit sends request once. A sent write outlasts the cancellation of ctx, as at a shutdown, because it could take effect
// after the call's failure. The router answers it, or fails it after its write deadline. Guard WRITE_OUTLASTS_CANCELLATION.
func (c *connection) transmit(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	responses, err := c.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	defer c.removeMailbox(request.Id)
	timeout := time.NewTimer(responseTimeout)
	defer timeout.Stop()
	response, err := c.awaitResponse(ctx, responses, timeout.C)
	if err != nil && !errors.Is(err, errResponseTimeout) && errors.Is(ctx.Err(), context.Canceled) && protocol.IsLogged(request.Operation) {
		response, err = c.awaitResponse(context.WithoutCancel(ctx), responses, timeout.C)
	}
	if errors.Is(err, errResponseTimeout) {
		return nil, newStatusError(meridianv1.Status_STATUS_UNAVAILABLE, "%v", err)
	}
	return response, err
}

// waitForRetry returns nil when the rejected request should be sent again, and
// otherwise the error for the caller.
func waitForRetry(ctx context.Context, rejection *meridianv1.Response, attemptIndex int) error {
	if rejection.Status != meridianv1.Status_STATUS_RETRY || attemptIndex+1 >= maxAttempts {
		return convertRejection(rejection)
	}
	select {
	case <-time.After(time.Duration(attemptIndex) * retryDelayStep):
		return nil
	case <-ctx.Done():
		return getContextError(ctx)
	}
}
