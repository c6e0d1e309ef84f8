// Package rpcadapter implements meridian.v1.LockService by translating each call
// into requests on a gateway's in-process connections. The gateway validates,
// authorizes, limits and audits them. No state is kept for a session, so any
// gateway can serve any call.
package rpcadapter

import (
	"context"
	"sync"

	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Service is safe for concurrent use. The context of each call must come from
// Caller.BindContext.
type Service struct {
	gateway  *gateway.Gateway
	getDrift func() clock.Drift
	// lifetime ends at Close, and closes every connection.
	lifetime context.Context
	cancel   context.CancelFunc

	mutex sync.Mutex
	// identities is bounded by the certificates issued.
	identities map[string]*identity
}

// identity is what the callers with one name share.
type identity struct {
	// sessions carries session commands and renewals. It outlives the callers' network connections,
	// because an acquisition's offer arrives on the connection of its latest ACQUIRE.
	sessions     *connection
	acquisitions *acquisitionTable
	poller       *poller
}

// Caller is one network connection.
type Caller struct {
	*identity
	// queries carries everything without a session. It counts toward the
	// identity's max_connections, and gives the audit log the caller's address.
	queries *connection
}

type callerKey struct{}

// New returns a Service. getDrift returns the max_clock_drift in effect.
func New(gateway *gateway.Gateway, getDrift func() clock.Drift) *Service {
	s := &Service{gateway: gateway, getDrift: getDrift, identities: map[string]*identity{}}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	return s
}

// OpenCaller registers a network connection whose identity has been authenticated.
func (s *Service) OpenCaller(name, address string) (*Caller, error) {
	shared, err := s.ensureIdentity(name)
	if err != nil {
		return nil, convertGatewayError(err)
	}
	queries, err := s.openConnection(name, address, shared.acquisitions)
	if err != nil {
		return nil, convertGatewayError(err)
	}
	return &Caller{identity: shared, queries: queries}, nil
}

func (s *Service) ensureIdentity(name string) (*identity, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.identities[name]; known != nil && !known.sessions.isClosed() {
		return known, nil
	}
	acquisitions := newAcquisitionTable()
	sessions, err := s.openConnection(name, "", acquisitions)
	if err != nil {
		return nil, err
	}
	s.identities[name] = &identity{sessions: sessions, acquisitions: acquisitions, poller: newPoller(sessions, acquisitions)}
	return s.identities[name], nil
}

// Close fails the calls in progress. Their acquisitions stay queued.
func (s *Service) Close() { s.cancel() }

// BindContext returns a context in which the Service acts for c.
func (c *Caller) BindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// IsClosed reports whether c can no longer be used.
func (c *Caller) IsClosed() bool { return c.queries.isClosed() || c.sessions.isClosed() }

// Close ends the caller's watches. Its sessions are not affected.
func (c *Caller) Close() { c.queries.local.Close() }

func getCaller(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }
