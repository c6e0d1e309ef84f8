package rpcadapter

import (
	"context"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	heartbeatInterval = time.Second
	// The delay before an interrupted watch is sent again doubles from minResumeDelay, maxResumeDoublings times.
	minResumeDelay     = 16 * time.Millisecond
	maxResumeDoublings = 6
)

// watchView is what a caller has been told about a lock or a prefix.
type watchView interface {
	buildRequest() *meridianv1.Request
	// acceptResponse takes an OK, and sends a message if that changes the view.
	acceptResponse(response *meridianv1.Response) (hasSent bool, err error)
	// sendHeartbeat sends a message that changes nothing. It follows another message.
	sendHeartbeat() error
}

// watchStream keeps a view current. Before its first message it reports an outage as an error, so
// that the caller can try another gateway. After that it reports the view as stale, and waits.
type watchStream struct {
	connection    *connection
	view          watchView
	hasHeartbeats bool
	// isCurrent is set while the caller has a message, and the last OK was not stale.
	isEstablished, isCurrent bool
	// heartbeat runs from sentAt, the time of the last message, if hasHeartbeats is set.
	heartbeat *time.Timer
	sentAt    clock.Instant
	// rejectionCount counts the rejections since the last OK.
	rejectionCount int
	// outageEnded is from before the latest request, so it misses no event that the response promises.
	outageEnded <-chan struct{}
}

// runWatch returns the error that ends the watch.
func runWatch(ctx context.Context, view watchView, hasHeartbeats bool) error {
	s := watchStream{connection: getCaller(ctx).queries, view: view, hasHeartbeats: hasHeartbeats, heartbeat: time.NewTimer(heartbeatInterval)}
	s.heartbeat.Stop()
	for {
		s.outageEnded = s.connection.getOutageEndSignal()
		response, err := s.followRequestWithTimeout(ctx, view.buildRequest())
		if err == nil && response.Status != meridianv1.Status_STATUS_OK {
			err = s.waitAfterRejection(ctx, response)
		}
		if err != nil {
			return err
		}
	}
}

// followRequestWithTimeout treats a current watch's overdue poll as rejected. No change is pushed while the
// gateway does not read the connection, and heartbeats do not show that.
func (s *watchStream) followRequestWithTimeout(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	if !s.isCurrent || request.Operation != meridianv1.Operation_OPERATION_POLL_PREFIX {
		return s.followRequest(ctx, request)
	}
	pollContext, cancel := context.WithTimeout(ctx, protocol.MaxWatchLag)
	defer cancel()
	response, err := s.followRequest(pollContext, request)
	if err != nil && pollContext.Err() != nil && ctx.Err() == nil {
		return &meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE}, nil
	}
	return response, err
}

// followRequest sends request once, and returns its last response.
func (s *watchStream) followRequest(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	responses, err := s.connection.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	defer s.connection.removeMailbox(request.Id)
	for {
		response, err := s.awaitResponse(ctx, responses, nil)
		isOK := err == nil && response.Status == meridianv1.Status_STATUS_OK
		if isOK {
			s.rejectionCount, err = 0, s.updateView(response)
		}
		if err != nil || !isOK {
			// Send may block, which must not delay the stale flag. It fails only on a closed connection, which has no watches.
			unwatch := &meridianv1.Request{Id: request.Id, Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: request.Id}
			go func() { _ = s.connection.local.Send(context.WithoutCancel(ctx), unwatch) }()
			return response, err
		}
		if request.Operation == meridianv1.Operation_OPERATION_POLL_PREFIX {
			return response, nil
		}
	}
}

// waitAfterRejection returns nil when the request should be sent again.
func (s *watchStream) waitAfterRejection(ctx context.Context, rejection *meridianv1.Response) error {
	attemptIndex := s.rejectionCount
	if s.rejectionCount++; !s.isEstablished || !isTransient(convertRejection(rejection)) {
		return waitForRetry(ctx, rejection, attemptIndex)
	}
	if err := s.updateView(&meridianv1.Response{Stale: true}); err != nil {
		return err
	}
	resumed := s.outageEnded
	if !rejection.AnnouncesAvailability {
		delay := max(minResumeDelay<<min(attemptIndex, maxResumeDoublings), clock.FromMilliseconds(rejection.RetryAfterMs))
		backoff, cancel := context.WithTimeout(context.Background(), delay)
		defer cancel()
		resumed = backoff.Done()
	}
	_, err := s.awaitResponse(ctx, nil, resumed)
	return err
}

// awaitResponse sends the heartbeats that are due meanwhile. The response is nil once resumed is closed. Either channel may be nil.
func (s *watchStream) awaitResponse(ctx context.Context, responses mailbox, resumed <-chan struct{}) (response *meridianv1.Response, err error) {
	for err == nil {
		select {
		case response = <-responses:
			return response, nil
		case <-resumed:
			return response, nil
		case <-s.heartbeat.C:
			inactivity := clock.Now().Sub(s.sentAt)
			if s.scheduleHeartbeat(); inactivity > protocol.MaxWatchLag {
				// The process was paused, and the router may not have marked the watch as stale yet.
				return &meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE}, nil
			}
			err = s.view.sendHeartbeat()
		case <-s.connection.closed:
			err = convertGatewayError(gateway.ErrClosed)
		case <-ctx.Done():
			err = getContextError(ctx)
		}
	}
	return nil, err
}

func (s *watchStream) updateView(response *meridianv1.Response) error {
	hasSent, err := s.view.acceptResponse(response)
	if s.isEstablished = s.isEstablished || hasSent; hasSent && s.hasHeartbeats {
		s.scheduleHeartbeat()
	}
	s.isCurrent = s.isEstablished && !response.Stale
	return err
}

func (s *watchStream) scheduleHeartbeat() {
	s.sentAt = clock.Now()
	s.heartbeat.Reset(heartbeatInterval)
}

func countMillisecondsSince(start clock.Instant) *uint64 {
	return new(uint64(clock.Now().Sub(start).Milliseconds()))
}
