package driver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-zookeeper/zk"
)

// The library allocates both buffers for every connection, 1.5 MiB each by
// default. The receive buffer must hold the listing of a wait queue.
const (
	zooKeeperReceiveBufferSize = 64 << 10
	zooKeeperSendBufferSize    = 4 << 10
)

var openACL = zk.WorldACL(zk.PermAll)

// ZooKeeper is the Driver for ZooKeeper. An acquire creates an ephemeral node and
// a release deletes it. Reading a fencing token would take another request, so a
// try returns none.
type ZooKeeper struct {
	Endpoints []string
}

// Connect implements Driver. A ZooKeeper connection carries exactly one session,
// so OpenSession dials.
func (d ZooKeeper) Connect(_ context.Context, _ string, index int) (Connection, error) {
	return zooKeeperEndpoint(d.Endpoints[index%len(d.Endpoints)]), nil
}

// IsZooKeeperLeader reports whether the ZooKeeper server at endpoint is the
// leader. It fails unless the server has joined a quorum.
func IsZooKeeperLeader(ctx context.Context, endpoint string) (bool, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := io.WriteString(connection, "srvr"); err != nil {
		return false, err
	}
	status, err := io.ReadAll(connection)
	if !bytes.Contains(status, []byte("Mode: ")) {
		return false, errors.Join(errors.New("the server is not in a quorum"), err)
	}
	return bytes.Contains(status, []byte("Mode: leader")), nil
}

type zooKeeperEndpoint string

func (e zooKeeperEndpoint) EnsureNamespace(ctx context.Context, namespace, _ string) error {
	session, err := e.dialSession(ctx, 10*time.Second)
	if err != nil {
		return err
	}
	defer session.connection.Close()
	return session.ensureNode("/" + namespace)
}

func (e zooKeeperEndpoint) OpenSession(ctx context.Context, ttl time.Duration) (Session, error) {
	session, err := e.dialSession(ctx, ttl)
	if err != nil {
		return nil, err
	}
	return session, nil
}

func (e zooKeeperEndpoint) dialSession(ctx context.Context, ttl time.Duration) (*zooKeeperSession, error) {
	session := &zooKeeperSession{}
	connection, _, err := zk.Connect([]string{string(e)}, ttl,
		zk.WithLogger(log.New(io.Discard, "", 0)),
		zk.WithMaxBufferSize(zooKeeperReceiveBufferSize), zk.WithMaxConnBufferSize(zooKeeperSendBufferSize),
		zk.WithEventCallback(func(event zk.Event) {
			if event.State == zk.StateExpired {
				session.expired.Store(true)
			}
		}))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, connection.Close)()
	// Sync returns once the session exists and its server is current.
	if _, err := connection.Sync("/"); err != nil {
		connection.Close()
		return nil, err
	}
	session.connection = connection
	return session, nil
}

func (zooKeeperEndpoint) Close() error { return nil }

type zooKeeperSession struct {
	connection *zk.Conn
	expired    atomic.Bool
}

func (s *zooKeeperSession) isLost() bool { return s.expired.Load() }

func (s *zooKeeperSession) ensureNode(node string) error {
	if _, err := s.connection.Create(node, nil, 0, openACL); !errors.Is(err, zk.ErrNodeExists) {
		return err
	}
	return nil
}

func (s *zooKeeperSession) newGrant(node string, token int64) *peerGrant {
	return &peerGrant{token: token, session: s, release: func() error {
		// The library replaces an expired session, which must not delete its successor's node.
		if s.isLost() {
			return zk.ErrSessionExpired
		}
		return s.connection.Delete(node, -1)
	}}
}

func (s *zooKeeperSession) TryAcquire(path string, done func(Grant, error)) {
	go func() {
		switch node, err := s.connection.Create("/"+path, nil, zk.FlagEphemeral, openACL); {
		case errors.Is(err, zk.ErrNodeExists):
			done(nil, ErrLocked)
		case err != nil:
			done(nil, err)
		default:
			done(s.newGrant(node, 0), nil)
		}
	}()
}

func (s *zooKeeperSession) Campaign(ctx context.Context, path string) (Grant, error) {
	parent := "/" + path
	node, err := s.connection.Create(parent+"/", nil, zk.FlagEphemeralSequential, openACL)
	if errors.Is(err, zk.ErrNoNode) {
		if err = s.ensureNode(parent); err == nil {
			return s.Campaign(ctx, path)
		}
	}
	if err != nil {
		return nil, err
	}
	name := strings.TrimPrefix(node, parent+"/")
	sequence, err := strconv.ParseInt(name, 10, 64)
	if err != nil {
		return nil, err
	}
	grant := s.newGrant(node, sequence+1)
	if err := s.waitUntilFirst(ctx, parent, name); err != nil {
		return nil, errors.Join(err, grant.release())
	}
	return grant, nil
}

// waitUntilFirst watches only the predecessor of name, so a release wakes one waiter.
func (s *zooKeeperSession) waitUntilFirst(ctx context.Context, parent, name string) error {
	for {
		children, _, err := s.connection.Children(parent)
		predecessor := ""
		for _, child := range children {
			if child < name {
				predecessor = max(predecessor, child)
			}
		}
		if err != nil || predecessor == "" {
			return err
		}
		_, _, events, err := s.connection.GetW(parent + "/" + predecessor)
		if errors.Is(err, zk.ErrNoNode) {
			continue
		}
		if err != nil {
			return err
		}
		select {
		case <-events:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *zooKeeperSession) Close(context.Context) error {
	s.connection.Close()
	return nil
}
