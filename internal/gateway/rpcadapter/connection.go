package rpcadapter

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/protocol"
)

var errResponseTimeout = errors.New("the owner's response was lost")

// localConnection is the part of gateway.LocalConnection that a connection uses.
type localConnection interface {
	Send(ctx context.Context, request *meridianv1.Request) error
	Receive(ctx context.Context) ([]*meridianv1.Response, error)
	Close()
}

// connection matches the responses on an in-process connection to their requests.
type connection struct {
	local  localConnection
	closed chan struct{}

	// sendLock makes requests reach the gateway in the order of their IDs. Its holder may block, so a context ends the wait.
	sendLock *semaphore.Weighted
	ids      *requestIDAllocator

	mailboxMutex sync.Mutex
	mailboxes    map[uint64]mailbox
	// outageEnded is closed, and set to nil, by the next EVENT_AVAILABLE. mailboxMutex guards it.
	outageEnded chan struct{}
}

// mailbox holds the latest unread response to one request.
type mailbox chan *meridianv1.Response

func newConnection(local localConnection) *connection {
	return &connection{local: local, closed: make(chan struct{}), sendLock: semaphore.NewWeighted(1), ids: newRequestIDAllocator(), mailboxes: map[uint64]mailbox{}}
}

func (s *Service) openConnection(identity, address string, acquisitions *acquisitionTable) (*connection, error) {
	local, err := s.gateway.OpenLocalConnection(identity, address)
	if err != nil {
		return nil, err
	}
	c := newConnection(local)
	go c.receiveResponses(s.lifetime, acquisitions)
	return c, nil
}

func (c *connection) receiveResponses(ctx context.Context, acquisitions *acquisitionTable) {
	defer close(c.closed)
	defer c.local.Close()
	for {
		responses, err := c.local.Receive(ctx)
		if err != nil {
			return
		}
		for _, response := range responses {
			switch key := (acquisitionKey{response.SessionId, response.AcquireId}); {
			case response.Event == meridianv1.Event_EVENT_UNSPECIFIED:
				c.deliverResponse(protocol.DecompressResponse(response))
			case response.Event == meridianv1.Event_EVENT_AVAILABLE:
				c.signalOutageEnd()
			case key.acquireID == 0:
				acquisitions.requestPoll(key.sessionID)
			default:
				acquisitions.notifyChange(key, response.NotificationCount)
			}
		}
	}
}

// getOutageEndSignal returns a channel that the next EVENT_AVAILABLE of any namespace closes.
func (c *connection) getOutageEndSignal() <-chan struct{} {
	c.mailboxMutex.Lock()
	defer c.mailboxMutex.Unlock()
	if c.outageEnded == nil {
		c.outageEnded = make(chan struct{})
	}
	return c.outageEnded
}

func (c *connection) signalOutageEnd() {
	c.mailboxMutex.Lock()
	defer c.mailboxMutex.Unlock()
	if c.outageEnded != nil {
		close(c.outageEnded)
		c.outageEnded = nil
	}
}

// deliverResponse never blocks, because it is the only sender on a mailbox.
func (c *connection) deliverResponse(response *meridianv1.Response) {
	c.mailboxMutex.Lock()
	responses := c.mailboxes[response.Id]
	c.mailboxMutex.Unlock()
	if responses == nil {
		return
	}
	select {
	case <-responses:
	default:
	}
	responses <- response
}

// sendRequest gives request a new ID and sends it, unless ctx has ended. After
// a success, the caller must call removeMailbox.
func (c *connection) sendRequest(ctx context.Context, request *meridianv1.Request) (mailbox, error) {
	responses := make(mailbox, 1)
	if c.sendLock.Acquire(ctx, 1) != nil {
		return nil, getContextError(ctx)
	}
	defer c.sendLock.Release(1)
	id, err := c.ids.allocateID(request, time.Now())
	if err != nil {
		return nil, err
	}
	request.Id = id
	c.mailboxMutex.Lock()
	c.mailboxes[request.Id] = responses
	c.mailboxMutex.Unlock()
	if err := c.local.Send(ctx, request); err != nil {
		c.removeMailbox(request.Id)
		return nil, convertGatewayError(err)
	}
	return responses, nil
}

// raiseLastID makes the later IDs of the session of request exceed sessionLastID
// by lead. A stored session's last ID may exceed protocol.MaxRequestID.
func (c *connection) raiseLastID(request *meridianv1.Request, sessionLastID uint64, lead time.Duration) {
	_ = c.sendLock.Acquire(context.Background(), 1) // It fails only with its context.
	defer c.sendLock.Release(1)
	c.ids.raiseLastID(request, min(sessionLastID, protocol.MaxRequestID)+uint64(lead.Microseconds()))
}

func (c *connection) removeMailbox(requestID uint64) {
	c.mailboxMutex.Lock()
	defer c.mailboxMutex.Unlock()
	delete(c.mailboxes, requestID)
}

// awaitResponse has no timeout if timeout is nil.
func (c *connection) awaitResponse(ctx context.Context, responses mailbox, timeout <-chan time.Time) (*meridianv1.Response, error) {
	select {
	case response := <-responses:
		return response, nil
	case <-timeout:
		return nil, errResponseTimeout
	case <-c.closed:
		return nil, convertGatewayError(gateway.ErrClosed)
	case <-ctx.Done():
		return nil, getContextError(ctx)
	}
}

func (c *connection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}
