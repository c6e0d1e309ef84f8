package load

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
)

// fakeService is an in-memory lock service with optional defects.
type fakeService struct {
	ignoresHolders bool
	hasStaleReads  bool
	// tokenStep is added to the token of each grant. A correct service has 1.
	tokenStep int64
	// failure, if set, is the outcome of every try.
	failure    atomic.Pointer[error]
	losesLocks atomic.Bool

	holders    sync.Map
	grantCount atomic.Int64
}

// fakeConnection is also its own sessions. It runs callbacks one at a time.
type fakeConnection struct {
	service   *fakeService
	callbacks chan func()
}

type fakeSession struct{ *fakeConnection }

type fakeGrant struct {
	*fakeConnection
	path  string
	token int64
}

func (s *fakeService) Connect(context.Context, string, int) (driver.Connection, error) {
	connection := &fakeConnection{s, make(chan func(), 1<<15)}
	go func() {
		for callback := range connection.callbacks {
			callback()
		}
	}()
	return connection, nil
}

func (c *fakeConnection) EnsureNamespace(context.Context, string, string) error { return nil }

func (c *fakeConnection) OpenSession(context.Context, time.Duration) (driver.Session, error) {
	return fakeSession{c}, nil
}

func (c *fakeConnection) Observe(ctx context.Context, _ string, onLeader func(int64)) error {
	onLeader(10)
	onLeader(10 + c.service.tokenStep)
	<-ctx.Done()
	return ctx.Err()
}

func (c *fakeConnection) GetToken(_ context.Context, path string) (int64, error) {
	token, isHeld := c.service.holders.Load(path)
	if !isHeld || c.service.hasStaleReads {
		return 0, nil
	}
	return token.(*atomic.Int64).Load(), nil
}

func (c *fakeConnection) Close() error {
	close(c.callbacks)
	return nil
}

func (s fakeSession) grantLock(path string) (driver.Grant, error) {
	if err := s.service.failure.Load(); err != nil {
		return nil, *err
	}
	token := new(atomic.Int64)
	if _, isHeld := s.service.holders.LoadOrStore(path, token); isHeld && !s.service.ignoresHolders {
		return nil, driver.ErrLocked
	}
	token.Store(1<<40 + s.service.grantCount.Add(1)*s.service.tokenStep)
	return &fakeGrant{s.fakeConnection, path, token.Load()}, nil
}

func (s fakeSession) TryAcquire(path string, done func(driver.Grant, error)) {
	s.callbacks <- func() { done(s.grantLock(path)) }
}

func (s fakeSession) Campaign(ctx context.Context, path string) (driver.Grant, error) {
	for SleepUntil(ctx, time.Now().Add(time.Millisecond)) {
		if grant, err := s.grantLock(path); err == nil {
			return grant, nil
		}
	}
	return nil, ctx.Err()
}

func (fakeSession) Close(context.Context) error { return nil }

func (g *fakeGrant) Token() int64 { return g.token }

func (*fakeGrant) GetLossCause() error { return errors.New("injected loss") }

func (g *fakeGrant) Remaining() time.Duration {
	if g.service.losesLocks.Load() {
		return 0
	}
	return time.Second
}

func (g *fakeGrant) Release(done func(error)) {
	g.callbacks <- func() {
		g.service.holders.Delete(g.path)
		done(nil)
	}
}
