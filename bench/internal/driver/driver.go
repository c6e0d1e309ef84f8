// Package driver puts the clients of Meridian, etcd and ZooKeeper behind the
// interface that the load generator uses. A path is "namespace/name".
package driver

import (
	"context"
	"errors"
	"time"
)

// ErrLocked is the outcome of a try on a lock that has a holder.
var ErrLocked = errors.New("lock is held")

// Driver opens connections to one cluster.
type Driver interface {
	// Connect opens one TCP connection in region. index selects the endpoint,
	// unless the client library does.
	Connect(ctx context.Context, region string, index int) (Connection, error)
}

// Connection is the connection of one simulated service instance.
type Connection interface {
	// EnsureNamespace creates namespace in region unless it exists.
	EnsureNamespace(ctx context.Context, namespace, region string) error
	OpenSession(ctx context.Context, ttl time.Duration) (Session, error)
	Close() error
}

// Observer is a Connection that can follow an election.
type Observer interface {
	// Observe calls onLeader with the term of each leader of the election at
	// path, until ctx ends or the observation fails.
	Observe(ctx context.Context, path string, onLeader func(term int64)) error
}

// Reader is a Connection that can read a lock.
type Reader interface {
	// GetToken returns the token of the holder of path, or 0. The read is linearizable.
	GetToken(ctx context.Context, path string) (int64, error)
}

// Session is renewed in the background, and is safe for concurrent use.
type Session interface {
	// TryAcquire does not block. It calls done exactly once, possibly before it
	// returns. done must not block.
	TryAcquire(path string, done func(Grant, error))
	// Campaign waits in the FIFO queue of path. A path is used with either
	// Campaign or TryAcquire, never both.
	Campaign(ctx context.Context, path string) (Grant, error)
	// Close releases the session's locks.
	Close(ctx context.Context) error
}

// LossReporter is a Grant that knows why it was lost.
type LossReporter interface {
	// GetLossCause must follow a Remaining that is not positive.
	GetLossCause() error
}

// Grant is a held lock.
type Grant interface {
	// Token returns the fencing token, or 0 if the lock recipe has none.
	Token() int64
	// Remaining returns a lower bound on how long the grant stays valid. It is
	// positive unless the grant is lost.
	Remaining() time.Duration
	// Release calls done under the same rules as Session.TryAcquire.
	Release(done func(error))
}
