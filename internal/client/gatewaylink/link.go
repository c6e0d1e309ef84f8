// Package gatewaylink keeps one working connection to a gateway, for the Go client and
// for the host agent. It dials, keeps a standby, detects a frozen gateway and fails over, by the rules
// under "Connection" in docs/design/protocol.md.
package gatewaylink

import (
	"context"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

// Core is the state machine whose requests a Link carries. clientcore.Core documents the methods.
type Core interface {
	Now() clock.Instant
	SetConnected(now clock.Instant)
	SetDisconnected(cause error)
	Receive(now clock.Instant, items []byte) error
	HasOutput() bool
	TakeOutput(spare []byte) []byte
	CountAwaitedResponses() int
	HasReceivedAnswer() bool
	SendPing()
	SendProbe()
	HasPendingProbe() bool
	TakeRedirect() (address string, isRedirected bool)
}

// Hooks are a Link's calls to its owner. All are required, and run with the mutex held.
type Hooks struct {
	// PrepareConnection precedes Core.SetConnected. isLocal is true for a host agent.
	// position is from the handshake.
	PrepareConnection func(isLocal bool, position protocol.DirectoryPosition)
	// FinishUpdate follows the link's calls into the core, and must lead to Link.Flush.
	FinishUpdate func()
	// FinishReceive may replace FinishUpdate after Core.Receive. It may release the mutex meanwhile, and block.
	FinishReceive func()
	// ReportDialFailure follows each failed pass over the addresses while there is no connection.
	ReportDialFailure func(err error)
}

// Link is a connection that replaces itself. Except for Connect and Lifetime, its methods require the mutex.
type Link struct {
	hooks  Hooks
	dialer *dialer
	// lifetime ends with Close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// mutex is the owner's. It guards the fields below.
	mutex *sync.Mutex
	core  Core
	// connection is nil while no gateway is connected.
	connection *connection
	// lastConnected is the resolved address of the latest connection.
	lastConnected string
	standby       standbyState
	isDialing     bool
	nextDialAt    time.Time
	// cancelRedirect is nil unless the dial in progress follows a redirect.
	cancelRedirect context.CancelFunc
	stateFootprint cpucache.Footprint
}

// New returns a link without a connection. It fails only if config is invalid.
func New(config Config, mutex *sync.Mutex, core Core, hooks Hooks) (*Link, error) {
	config, err := config.normalize()
	if err != nil {
		return nil, err
	}
	hostID, releaseHostID := reserveHostID(config.HostID)
	config.HostID = hostID
	l := &Link{hooks: hooks, dialer: &dialer{config: config, resolver: newAddressResolver(config)}, mutex: mutex, core: core}
	l.lifetime, l.endLifetime = context.WithCancel(context.Background())
	context.AfterFunc(l.lifetime, releaseHostID)
	return l, nil
}

// Connect makes the first connection: in one pass over the addresses, or with
// shouldRetry in as many as ctx allows. After an error, the link has no resources.
func (l *Link) Connect(ctx context.Context, shouldRetry bool) error {
	connection, err := l.dialer.dialAnyAddress(ctx, pass{waitsForLookups: !shouldRetry})
	if err != nil && shouldRetry {
		connection, err = l.dialer.redialUntilConnected(ctx, err)
	}
	if err != nil {
		l.endLifetime()
		return err
	}
	l.mutex.Lock()
	defer l.endUpdate()
	l.adoptConnection(connection)
	return nil
}

// ConnectInBackground replaces Connect. The link then uses only gateways that have requiredCapability.
func (l *Link) ConnectInBackground(requiredCapability string) {
	l.dialer.requiredCapability = requiredCapability
	l.startDialing()
}

// Flush starts a write if the core has output, and returns when CheckLiveness is due.
func (l *Link) Flush() clock.Instant {
	if l.connection == nil {
		return clock.Never
	}
	if l.core.HasOutput() {
		l.startWrite(l.connection)
	}
	deadline := min(l.connection.liveness.getNextDeadline(), l.connection.sequence.NextDeadline())
	if l.core.HasOutput() { // The writer goroutine may start the sequence's timer, and no Flush follows that.
		deadline = min(deadline, l.core.Now().Add(multipath.RepeatDelay))
	}
	return deadline
}

// HandOffOutput leaves the core's output to the writer goroutine, so that the next Flush
// costs its caller no system call.
func (l *Link) HandOffOutput() {
	if l.connection != nil && l.core.HasOutput() {
		l.connection.liveness.recordSend(l.core.Now()) // startWrite writes only on an idle connection.
	}
}

// Region returns the region of the connected gateway, or "" between connections.
func (l *Link) Region() string {
	if l.connection == nil {
		return ""
	}
	return l.connection.region
}

// Close ends the connection with cause, and dials no other.
func (l *Link) Close(cause error) {
	l.endLifetime()
	l.dropConnection(cause)
	l.closeStandby()
}

// Lifetime returns a context that ends with Close.
func (l *Link) Lifetime() context.Context { return l.lifetime }

// IsClosed reports whether Close was called.
func (l *Link) IsClosed() bool { return l.connection == nil && l.lifetime.Err() != nil }

func (l *Link) endUpdate() {
	l.hooks.FinishUpdate()
	l.mutex.Unlock()
}
