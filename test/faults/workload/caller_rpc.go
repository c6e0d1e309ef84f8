package workload

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/retry"
)

// rpcCaller uses LockService as docs/using/http-api.md prescribes, over gRPC or as JSON
// over HTTP/1.1. Each call goes to the next gateway, so calls have no common order.
type rpcCaller struct {
	worker    *callerWorker
	transport *http.Transport
	gateways  []meridianv1connect.LockServiceClient
	callCount atomic.Uint64
	session   *rpcSession
}

func newRPCCaller(worker *callerWorker) (_ caller, err error) {
	config, scheme := worker.config, "http://"
	if len(config.HTTPAddresses[worker.region]) == 0 {
		return nil, fmt.Errorf("region %s has no HTTP address, but another region has one", worker.region)
	}
	c := &rpcCaller{worker: worker, transport: &http.Transport{Protocols: new(http.Protocols)}}
	if config.CAFile != "" {
		scheme = "https://"
		if c.transport.TLSClientConfig, err = client.LoadTLS(config.CAFile, config.CertFile, config.KeyFile); err != nil {
			return nil, err
		}
	}
	encoding, isGRPC := connect.WithProtoJSON(), worker.callerKind == grpcKind
	if isGRPC {
		encoding = connect.WithGRPC()
	}
	c.transport.Protocols.SetHTTP1(!isGRPC)
	c.transport.Protocols.SetHTTP2(isGRPC)
	c.transport.Protocols.SetUnencryptedHTTP2(isGRPC)
	for _, address := range config.HTTPAddresses[worker.region] {
		c.gateways = append(c.gateways, meridianv1connect.NewLockServiceClient(&http.Client{Transport: c.transport}, scheme+address, encoding))
	}
	return c, nil
}

func (*rpcCaller) mayRestart() bool { return false }

func (c *rpcCaller) close() {
	if c.session != nil {
		c.session.end()
	}
	c.transport.CloseIdleConnections()
}

func (c *rpcCaller) selectGateway() meridianv1connect.LockServiceClient {
	return c.gateways[c.callCount.Add(1)%uint64(len(c.gateways))]
}

func (c *rpcCaller) getLock(ctx context.Context, path string) (*client.LockState, error) {
	return c.selectGateway().Get(ctx, &meridianv1.GetRequest{Lock: path})
}

func (c *rpcCaller) acquireLock(ctx context.Context, path, value string, wait bool) (_ grant, err error) {
	if c.session == nil || c.session.Remaining() == 0 {
		if c.session, err = c.openSession(ctx); err != nil {
			return nil, err
		}
	}
	s := c.session
	s.lastAcquireID++
	request := &meridianv1.AcquireRequest{Session: s.handle, Lock: path, Value: []byte(value), AcquireId: s.lastAcquireID}
	if wait {
		request.WaitMs = clock.ToMilliseconds(operationTimeout)
	}
	sentAt := clock.Now()
	response, err := c.selectGateway().Acquire(ctx, request)
	switch {
	case err == nil:
		s.extendDeadline(sentAt, response.ValidityMs)
		return rpcGrant{s, path, response.Token}, nil
	case connect.CodeOf(err) == connect.CodeAborted:
		return nil, client.ErrLocked
	}
	s.startCleanup(func(ctx context.Context) error {
		_, err := c.selectGateway().Cancel(ctx, &meridianv1.CancelRequest{Session: s.handle, Lock: path, AcquireId: request.AcquireId})
		return err
	})
	return nil, err
}

// rpcSession is one session handle. Once its deadline has passed it is never
// renewed, so the server frees whatever it held.
type rpcSession struct {
	caller        *rpcCaller
	handle        string
	lastAcquireID uint64
	lifetime      context.Context
	end           context.CancelFunc

	mutex    sync.Mutex
	deadline clock.Instant
	// validity is that of the latest response.
	validity time.Duration
}

func (c *rpcCaller) openSession(ctx context.Context) (*rpcSession, error) {
	w, sentAt := c.worker, clock.Now()
	response, err := c.selectGateway().OpenSession(ctx, &meridianv1.OpenSessionRequest{Namespace: w.namespace, TtlMs: clock.ToMilliseconds(w.ttl), Label: w.label})
	if err != nil {
		return nil, err
	}
	s := &rpcSession{caller: c, handle: response.Session}
	s.extendDeadline(sentAt, response.ValidityMs)
	s.lifetime, s.end = context.WithCancel(context.Background())
	go func() {
		for s.waitForRenewal(); s.Remaining() > 0; s.waitForRenewal() {
			go s.sendRenewal() // A frozen gateway must not delay the next renewal.
		}
	}()
	return s, nil
}

func (s *rpcSession) waitForRenewal() {
	s.mutex.Lock()
	interval := max(s.validity/5, retryInterval)
	s.mutex.Unlock()
	retry.Sleep(s.lifetime, interval)
}

func (s *rpcSession) sendRenewal() {
	ctx, cancel := context.WithTimeout(s.lifetime, operationTimeout)
	defer cancel()
	sentAt := clock.Now()
	switch response, err := s.caller.selectGateway().RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{s.handle}}); {
	case err != nil:
	case response.Renewals[0].Expired:
		s.end()
	default:
		s.extendDeadline(sentAt, response.Renewals[0].ValidityMs)
	}
}

func (s *rpcSession) extendDeadline(sentAt clock.Instant, validityMs uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.validity = clock.FromMilliseconds(validityMs)
	s.deadline = max(s.deadline, sentAt.Add(s.validity))
}

// Remaining ends the session if its deadline has passed.
func (s *rpcSession) Remaining() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if remaining := s.deadline.Sub(clock.Now()); remaining > 0 && s.lifetime.Err() == nil {
		return remaining
	}
	s.end()
	return 0
}

// startCleanup repeats call in the background until it succeeds or the session ends.
func (s *rpcSession) startCleanup(call func(context.Context) error) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- RetryUntilSuccess(s.lifetime, func() error {
			ctx, cancel := context.WithTimeout(s.lifetime, operationTimeout)
			defer cancel()
			return call(ctx)
		})
	}()
	return result
}

type rpcGrant struct {
	*rpcSession
	path  string
	token int64
}

func (g rpcGrant) Token() int64 { return g.token }

func (g rpcGrant) Release(ctx context.Context) error {
	select {
	case err := <-g.startCleanup(func(ctx context.Context) error {
		_, err := g.caller.selectGateway().Release(ctx, &meridianv1.ReleaseRequest{Session: g.handle, Lock: g.path, Token: g.token})
		return err
	}):
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
