package cohort

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
)

const (
	maxConcurrentDials    = 64
	maxConcurrentRequests = 2048
)

// Lock is a lock, or with a Value an election.
type Lock struct {
	Path  string
	Value []byte
}

// NewLocks returns count locks whose paths start with prefix. The first
// electionCount are elections.
func NewLocks(prefix string, count, electionCount int) []Lock {
	locks := make([]Lock, count)
	for index := range locks {
		locks[index].Path = fmt.Sprint(prefix, index)
		if index < electionCount {
			locks[index].Value = []byte("leader")
		}
	}
	return locks
}

// Pool is a set of sessions. Session i uses connection i modulo their count, and
// its methods give locks[i] to session i modulo their count.
type Pool struct {
	Clients  []*client.Client
	Sessions []*client.Session
	sockets  []Sockets
}

// OpenPool opens at least one connection, and at least one session on each.
func OpenPool(ctx context.Context, config client.Config, connectionCount, sessionCount int, options ...client.SessionOption) (*Pool, error) {
	connectionCount = max(connectionCount, 1)
	p := &Pool{
		Clients: make([]*client.Client, connectionCount), sockets: make([]Sockets, connectionCount),
		Sessions: make([]*client.Session, max(sessionCount, connectionCount)),
	}
	err := load.RunConcurrently(ctx, connectionCount, maxConcurrentDials, func(ctx context.Context, index int) (err error) {
		config := config
		config.DialContext = p.sockets[index].DialContext
		p.Clients[index], err = client.Connect(ctx, config)
		for session := index; session < len(p.Sessions) && err == nil; session += connectionCount {
			p.Sessions[session], err = p.Clients[index].NewSession(options...)
		}
		return err
	})
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("open %d connections: %w", connectionCount, err)
	}
	return p, nil
}

func (p *Pool) getSession(lockIndex int) *client.Session {
	return p.Sessions[lockIndex%len(p.Sessions)]
}

// AcquireLocks acquires free locks, and returns their grants in the same order.
func (p *Pool) AcquireLocks(ctx context.Context, locks []Lock) ([]*client.Grant, error) {
	grants := make([]*client.Grant, len(locks))
	return grants, load.RunConcurrently(ctx, len(locks), maxConcurrentRequests, func(ctx context.Context, index int) (err error) {
		lock := locks[index]
		if grants[index], err = p.getSession(index).TryAcquire(ctx, lock.Path, client.WithValue(lock.Value), client.WithWaitForAvailability()); err != nil {
			return fmt.Errorf("acquire %s: %w", lock.Path, err)
		}
		return nil
	})
}

// QueueWaiters returns once each of locks, which are held, has one more waiter.
// onGrant follows the rules for a client's callbacks.
func (p *Pool) QueueWaiters(ctx context.Context, locks []Lock, onGrant func(lockIndex int, grant *client.Grant)) error {
	return load.RunConcurrently(ctx, len(locks), maxConcurrentRequests, func(ctx context.Context, index int) error {
		lock, session := locks[index], p.getSession(index)
		session.AcquireAsync(context.Background(), lock.Path, func(grant *client.Grant, err error) {
			if err == nil {
				onGrant(index, grant)
			}
		}, client.WithValue(lock.Value), client.WithWaitForAvailability())
		// A session's commands apply in order, so the waiter is queued before this try fails.
		_, err := session.TryAcquire(ctx, lock.Path, client.WithWaitForAvailability())
		switch {
		case errors.Is(err, client.ErrLocked):
			return nil
		case err == nil:
			return fmt.Errorf("queue for %s: the lock is free, expected a holder", lock.Path)
		default:
			return fmt.Errorf("queue for %s: %w", lock.Path, err)
		}
	})
}

// Close closes the sessions and the connections.
func (p *Pool) Close() {
	var tasks sync.WaitGroup
	for index, connection := range p.Clients {
		if connection != nil {
			tasks.Go(func() {
				_ = connection.Close() // Sessions that cannot be closed expire.
				p.sockets[index].closeAll()
			})
		}
	}
	tasks.Wait()
}
