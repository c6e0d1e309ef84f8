package routing

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/gateway/steering"
	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Deferred is what ConnectionOptions.Admit returns for a request that the caller
// will later answer itself or pass to Submission.AddAdmittedRequest.
var Deferred = &meridianv1.Response{}

// ConnectionOptions links a Connection to its client. Only Identity and Deliver
// are required. Unless stated otherwise, the functions run on the router's thread, and
// must neither block nor call the router.
type ConnectionOptions struct {
	Identity protocol.IdentityID
	// IdentityName is the name whose hash is Identity. Each Attach gets it, so that reads can show it.
	IdentityName string
	// LocalAddress is the gateway's end of the client's socket.
	LocalAddress netip.AddrPort
	// Deliver receives response items, which are valid only during the call. A
	// request that was sent to two leaders may be answered twice.
	Deliver func(items []byte)
	// Admit returns a new Response to reject a valid request, or nil. It runs
	// inside Submission.AddFrame, and must not retain any part of request. connection
	// is this one, or one of its streams.
	Admit func(connection *Connection, request *meridianv1.Request) *meridianv1.Response
	// FinishPing may modify the response to a PING that is not in a stream. It runs inside Submission.AddFrame.
	FinishPing func(request *meridianv1.Request, response *meridianv1.Response)
	// AddStream may reject a new stream or change its options, and RemoveStream reverses its success. Any goroutine may call them.
	AddStream    func(options *ConnectionOptions) error
	RemoveStream func()
	// Abort closes the client's socket. It may be called repeatedly, and Router.Disconnect follows.
	Abort func()
	// IsCongested reports that the client is behind, so watch updates are coalesced.
	IsCongested func() bool
	// GetWatchLimit bounds the watches of all connections with this Identity.
	GetWatchLimit func() int
	// CanRead is consulted by Router.ReauthorizeWatches, and for the namespaces in an admin response.
	CanRead func(namespace string) bool
	// FinishAdmin sees the response to each admin request. It may modify the lists of namespaces and the names in a status.
	FinishAdmin func(request *meridianv1.AdminRequest, response *meridianv1.Response)
	// EncodeLarge, if set, encodes an admin response with more than a page of namespaces, and calls deliver on the router's thread.
	EncodeLarge func(response *meridianv1.Response, isQuery bool, deliver func(item []byte))
}

// Connection is the router's state for one client connection.
type Connection struct {
	options ConnectionOptions
	// router is used only for what any goroutine may read.
	router *Router
	// localCost is that of the requests that the gateway has rejected or handled itself.
	localCost atomic.Int64
	// carrier is nil, and streamID is 0, unless this is a stream of that connection.
	carrier  *Connection
	streamID uint64
	streams  streamSet
	// longPauseCount is that of the router when the client connected.
	longPauseCount uint32

	// The other fields belong to the router's thread.

	// id is 0 until the first request is submitted.
	id       protocol.ConnectionID
	isClosed bool
	waiting  waitingSessions
	watches  map[uint64]*watch
	// queuedRunCount runs of local requests wait in localWork.
	queuedRunCount int

	meter flowcontrol.Meter
	// steeringClient is unused in a stream.
	steeringClient steering.Client

	// DeliveryFootprint is the memory that options.Deliver uses. It may be set before the first request.
	DeliveryFootprint cpucache.Footprint
}

func (c *Connection) prefetchForSubmission() {
	cpucache.Prefetch(&c.options.Identity)
	cpucache.Prefetch(&c.carrier)
	cpucache.Prefetch(&c.id)
	cpucache.Prefetch(&c.meter)
	cpucache.Prefetch(&c.steeringClient)
}

// NewConnection returns an open connection. Any goroutine may call it.
func (r *Router) NewConnection(options ConnectionOptions) *Connection {
	return &Connection{options: options, router: r, longPauseCount: r.longPauseCount.Load()}
}

// NewSuccessor returns an open connection for the client of c, which the caller must disconnect. Any goroutine may call it.
func (c *Connection) NewSuccessor() *Connection {
	successor := c.router.NewConnection(c.options)
	// Like a new stream, it has a new allowance of sparse requests, which must not be free.
	successor.addLocalCost(int(c.localCost.Load()) + flowcontrol.Quantum)
	return successor
}

// Deliver passes response items to the client. It must run on the router's thread.
func (c *Connection) Deliver(items []byte) { c.options.Deliver(items) }

func (c *Connection) addLocalCost(cost int) {
	for ; c != nil; c = c.carrier {
		c.localCost.Add(int64(cost))
	}
}

// TakeLocalCost returns and resets the cost of the requests that went to no leader, once
// that has reached a quantum. Any goroutine may call it.
func (c *Connection) TakeLocalCost() int {
	if c.localCost.Load() < flowcontrol.Quantum {
		return 0
	}
	return int(c.localCost.Swap(0))
}

// Disconnect ends the watches of connection, and tells the owners to skip
// its waiters. Deliver is not called again.
func (r *Router) Disconnect(connection *Connection) {
	for _, stream := range connection.removeAllStreams() {
		r.Disconnect(stream)
	}
	connection.isClosed = true
	connection.steeringClient.Close()
	delete(r.connections, connection.id)
	r.outages.removeConnection(connection.id)
	r.removeWatches(listByKey(connection.watches))
	for _, namespaceSession := range connection.takeWaitingSessions() {
		item := protocol.AppendItem(nil, &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_DISCONNECT,
			Namespace: namespaceSession.namespace,
			SessionId: namespaceSession.sessionID,
		})
		r.forward(namespaceSession.namespace, peerpb.BatchKind_BATCH_KIND_WRITE, connection.newSegment(item), len(item), 1)
	}
}

// sendResync notifies the connections that may have waiters in an affected namespace.
func (r *Router) sendResync(isAffected func(namespace string) bool) {
	event := protocol.AppendItem(nil, &meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC})
	for _, connection := range listByKey(r.connections) {
		if connection.hasWaiters(isAffected) {
			connection.options.Deliver(event)
		}
	}
}

// checkRequest returns the response to a request that is not to be routed, or nil. For a PING, it overwrites and returns pong.
func (c *Connection) checkRequest(request *meridianv1.Request, itemSize int, pong *meridianv1.Response) *meridianv1.Response {
	err := protocol.ValidateRequest(request)
	if err == nil {
		err = cmp.Or(protocol.ValidateRequestFields(request), validatePadding(request, itemSize))
	}
	version := protocol.ClusterVersion(c.router.clusterVersion.Load())
	switch unsupported := protocol.CheckCapabilities(request, version); {
	case err != nil:
		return &meridianv1.Response{Status: meridianv1.Status_STATUS_INVALID_ARGUMENT, Message: err.Error()}
	case unsupported != nil && version == 0:
		return &meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE, Message: "the gateway has not yet learned the cluster's version"}
	case unsupported != nil:
		return &meridianv1.Response{Status: meridianv1.Status_STATUS_INVALID_ARGUMENT, Message: unsupported.Error()}
	case request.Operation == meridianv1.Operation_OPERATION_PING:
		// Without a version, the gateway has no directory, and may have started cut off.
		*pong = meridianv1.Response{Message: c.router.region, GatewayDegraded: version == 0 || c.router.balancer.IsAvoided()}
		c.router.addDirectoryPosition(pong).IdentityHash = uint64(c.options.Identity)
		if request.ListCapabilities {
			pong.Capabilities = protocol.ListCapabilities(version)
		}
		if c.options.FinishPing != nil && c.carrier == nil {
			c.options.FinishPing(request, pong)
		}
		return pong
	case request.Operation == meridianv1.Operation_OPERATION_DESCRIBE_HOST:
		return nil // Like a PING, it needs no right, and is limited by its local cost.
	case c.options.Admit != nil:
		return c.options.Admit(c, request)
	}
	return nil
}

func (c *Connection) newSegment(items []byte) protocol.Segment {
	return protocol.Segment{Connection: c.id, Identity: c.options.Identity, Items: items}
}

// sendResponse sets the ID of response and delivers it.
func (c *Connection) sendResponse(requestID uint64, response *meridianv1.Response) {
	if !c.isClosed {
		response.Id = requestID
		c.options.Deliver(protocol.AppendItem(nil, response))
	}
}

// listByKey returns the values of entries in a deterministic order.
func listByKey[K cmp.Ordered, V any](entries map[K]V) []V {
	values := make([]V, 0, len(entries))
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		values = append(values, entries[key])
	}
	return values
}
