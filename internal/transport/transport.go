// Package transport carries envelopes between nodes over TCP with mutual TLS.
//
// Delivery is best effort: an envelope may be lost, delayed or reordered. A node
// has one link for each peer and lane, which sends on one connection at a time.
// Two nodes of one region use the same connection in both directions. A link whose
// pings are not acknowledged is unresponsive. It dials a replacement connection, and
// meanwhile sends through a relay in a third region if one can reach the peer.
//
// While a link between regions stalls or loses packets, its envelopes also travel as
// datagrams (package redundancy). The receiver delivers only the first to arrive.
package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/datagram"
)

const (
	// maintenanceInterval is the period of the one timer that serves all links.
	maintenanceInterval = 100 * time.Millisecond
	// minWarningInterval limits the rate of warnings that traffic can cause.
	minWarningInterval = time.Second
)

// Options configures a Transport.
type Options struct {
	Config *config.Config
	// Node is the name of the local node.
	Node string
	// Credentials is nil for plaintext.
	Credentials *pki.Credentials
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Deliver receives each envelope. It is called concurrently and must not block.
	// The strings and byte slices of the body alias one buffer that is never
	// reused: retaining any of them retains the whole envelope's bytes.
	Deliver func(*peerpb.Envelope)
	// ReportExit, if set, receives a node of the local region whose process has probably ended: a
	// connection to it has failed, and so has the next dial. It is called like Deliver.
	ReportExit func(node string)
	// ReportUnlistedNode, if set, receives an authenticated voter or replica of this cluster that was
	// rejected because Config omits it. It is called like Deliver.
	ReportUnlistedNode func(node string)
	// ReportRevocations, if set, receives a peer's revocation list in each TLS handshake, before any envelope of
	// that connection. It is called like Deliver.
	ReportRevocations func(peer string, ids []string)
	// ReportDialFailure, if set, receives the peer of each failed connection attempt. It must not block or use the transport.
	ReportDialFailure func(peer string)
	// HasEarlierCluster answers CheckNoEarlierCluster. It may block. If it is nil, the answer is true.
	HasEarlierCluster func() bool

	// ignoresSchedulingDelay lets tests of datagrams run on a saturated machine, which otherwise sends none.
	ignoresSchedulingDelay bool
}

// Transport is a node's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	cluster          string
	generation       uint32
	name, region     string
	processID        string
	credentials      *pki.Credentials
	logger           *slog.Logger
	deliver          func(*peerpb.Envelope)
	reportExit       func(node string)
	listener         net.Listener
	listenerPriority netio.ExitPriority
	// endpoint is nil if the UDP port is not available.
	endpoint *datagram.Endpoint

	isGatewayOnly      bool
	reportUnlistedNode func(node string)
	hasEarlierCluster  func() bool
	reportRevocations  func(peer string, ids []string)
	reportDialFailure  func(peer string)

	topology      atomic.Pointer[topology]
	topologyMutex sync.Mutex
	counters      counters
	scheduling    schedulingMeter
	lastWarningAt atomic.Pointer[time.Time]

	ctx    context.Context
	cancel context.CancelFunc
	// startMutex orders the start of each goroutine before or after cancel.
	startMutex sync.Mutex
	goroutines sync.WaitGroup
}

// Start listens on the node's peer address. Connections are dialled on first use.
func Start(options Options) (*Transport, error) {
	node := options.Config.FindNode(options.Node)
	if node == nil {
		return nil, fmt.Errorf("start transport: node %q is not in the configuration", options.Node)
	}
	if options.Deliver == nil {
		return nil, errors.New("start transport: Deliver must be set")
	}
	listener, err := pki.Listen(cmp.Or(node.PeerListenAddress, node.PeerAddress), options.Credentials != nil, options.Config.TLS.AllowPlaintext)
	if err != nil {
		return nil, fmt.Errorf("start transport: %w", err)
	}
	t := &Transport{
		cluster: options.Config.Cluster, generation: options.Config.Generation, name: node.Name, region: node.Region,
		credentials: options.Credentials, logger: cmp.Or(options.Logger, slog.Default()), deliver: options.Deliver, listener: listener,
		isGatewayOnly: !node.Voter && !node.IsReplica(), reportUnlistedNode: options.ReportUnlistedNode,
		hasEarlierCluster: options.HasEarlierCluster, reportRevocations: options.ReportRevocations, reportDialFailure: options.ReportDialFailure,
		reportExit: options.ReportExit, processID: releasePrefix + rand.Text(),
		scheduling: schedulingMeter{isDisabled: options.ignoresSchedulingDelay},
	}
	t.listenerPriority.Raise(listener.(*net.TCPListener))
	t.ctx, t.cancel = context.WithCancel(context.Background())
	if t.endpoint, err = datagram.Listen(listener.Addr().String()); err == nil {
		t.startGoroutine(t.endpoint.Serve)
	} else {
		t.logger.Warn("cannot listen for datagrams, so packet loss between regions will slow remote requests", "error", err)
	}
	t.topology.Store(&topology{})
	t.SetConfig(options.Config)
	t.startGoroutine(t.acceptConnections)
	t.startGoroutine(t.runMaintenance)
	return t, nil
}

// Send queues envelope for the node envelope.To, and never blocks. envelope.From
// must be the local node. The caller must not modify envelope afterwards.
func (t *Transport) Send(envelope *peerpb.Envelope) {
	if l := t.enqueueEnvelope(envelope, maxInlineSendSize); l != nil {
		l.flushQueue()
	}
}

// enqueueEnvelope returns the link that the caller must flush, or nil.
func (t *Transport) enqueueEnvelope(envelope *peerpb.Envelope, maxWaitingSize int) *link {
	destination := t.findPeer(envelope.To)
	outgoing := newMessage(kindEnvelope, envelope)
	var err error
	switch {
	case destination == nil:
		err = errors.New("the destination is not a peer in the configuration")
	case envelope.Lane < 0 || envelope.Lane >= laneCount:
		err = fmt.Errorf("lane (%d) is unknown", envelope.Lane)
	case outgoing.size > maxMessageSize-sequenceSize:
		err = fmt.Errorf("size (%d bytes) must not exceed %d bytes", outgoing.size, maxMessageSize-sequenceSize)
	default:
		if destination.copier != nil {
			destination.copier.addEnvelope(envelope)
			outgoing = newMessage(kindEnvelope, envelope) // Its size now includes the sequence.
			if envelope.Lane == peerpb.Lane_LANE_CONTROL {
				destination.spares.copyMessage(outgoing)
			}
		}
		if l := destination.links[envelope.Lane]; l.routeMessage(outgoing, maxWaitingSize) {
			return l
		}
		return nil
	}
	t.rejectEnvelope(envelope, err)
	return nil
}

// Close discards queued envelopes and closes the listener and all connections.
// Deliver is not called after Close returns.
func (t *Transport) Close() {
	t.startMutex.Lock()
	t.cancel()
	t.startMutex.Unlock()
	t.listenerPriority.Release()
	t.listener.Close()
	if t.endpoint != nil {
		t.endpoint.Close()
	}
	t.goroutines.Wait()
}

// startGoroutine runs function unless the transport is closed. Close waits for it.
func (t *Transport) startGoroutine(function func()) (isStarted bool) {
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(function)
	return true
}

func (t *Transport) runMaintenance() {
	linkTicks := time.Tick(maintenanceInterval)
	for {
		select {
		case <-t.ctx.Done():
			return
		case dueAt := <-linkTicks:
			now := time.Now()
			t.scheduling.recordDelay(now.Sub(dueAt))
			for _, peer := range t.topology.Load().peers {
				peer.maintainLinks(now)
			}
		}
	}
}

func (t *Transport) rejectEnvelope(envelope *peerpb.Envelope, err error) {
	t.counters.droppedInvalid.Add(1)
	t.logRateLimited("dropped an envelope", "from", envelope.From, "to", envelope.To, "error", err)
}

func (t *Transport) logRateLimited(message string, attributes ...any) {
	now, last := time.Now(), t.lastWarningAt.Load()
	if (last == nil || now.Sub(*last) >= minWarningInterval) && t.lastWarningAt.CompareAndSwap(last, &now) {
		t.logger.Warn(message, attributes...)
	}
}
