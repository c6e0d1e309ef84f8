package floor

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
)

// Driver is the load generator's driver for the null pipeline. Each try and release
// is one request. Its outcome is decided in this process, so locks exclude only
// the clients of one Driver, and have no tokens.
type Driver struct {
	// Endpoints holds the gateways of each region.
	Endpoints map[string][]string
	heldPaths sync.Map
}

// Connect implements driver.Driver.
func (d *Driver) Connect(ctx context.Context, region string, index int) (driver.Connection, error) {
	endpoints := d.Endpoints[region]
	socket, err := dialUntilConnected(ctx, endpoints[index%len(endpoints)])
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, heldPaths: &d.heldPaths}
	go func() {
		// After a failure, the generator reports the unanswered requests.
		_ = readFrames(context.WithoutCancel(ctx), socket, clientBufferSize, func(int) {
			for _, onResponse := range c.unanswered.pop(1) {
				onResponse()
			}
		})
	}()
	return c, nil
}

type connection struct {
	net.Conn
	heldPaths  *sync.Map
	writeMutex sync.Mutex
	unanswered queue[func()]
}

func (c *connection) EnsureNamespace(context.Context, string, string) error { return nil }

func (c *connection) OpenSession(context.Context, time.Duration) (driver.Session, error) {
	return session{c}, nil
}

func (c *connection) sendRequest(onResponse func()) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.unanswered.push(onResponse)
	writeFrame(c.Conn, clientMessageSize)
}

type session struct{ connection *connection }

func (s session) TryAcquire(path string, done func(driver.Grant, error)) {
	s.connection.sendRequest(func() {
		if _, isHeld := s.connection.heldPaths.LoadOrStore(path, nil); isHeld {
			done(nil, driver.ErrLocked)
		} else {
			done(grant{s.connection, path}, nil)
		}
	})
}

func (session) Campaign(context.Context, string) (driver.Grant, error) {
	return nil, errors.New("the null pipeline has no wait queues")
}

func (session) Close(context.Context) error { return nil }

type grant struct {
	connection *connection
	path       string
}

func (grant) Token() int64 { return 0 }

// Remaining is constant, because a grant never expires.
func (grant) Remaining() time.Duration { return time.Hour }

func (g grant) Release(done func(error)) {
	g.connection.heldPaths.Delete(g.path)
	g.connection.sendRequest(func() { done(nil) })
}
