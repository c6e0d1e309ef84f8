// Package access decides what each client identity may do at a gateway, limits
// its use of the gateway, and keeps the audit log.
package access

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Anonymous is the identity of every client of a gateway without TLS.
const Anonymous = "anonymous"

// The limits of one identity at one gateway, unless the configuration sets others.
const (
	DefaultMaxConnections       = 100_000
	DefaultMaxRequestsPerSecond = 20_000_000
	DefaultMaxWatches           = 500_000
)

// ErrTooManyConnections reports that an identity has reached its connection limit.
var ErrTooManyConnections = errors.New("too many connections")

// Controller holds the identities that have connected to a gateway. It keeps
// them, so that reconnecting does not reset a rate limit; their number is bounded
// by the certificates issued. It is safe for concurrent use.
type Controller struct {
	usesTLS bool

	mutex      sync.Mutex
	config     *config.Config
	identities map[string]*Identity
}

// Identity is the state that all connections with one name share. It is safe
// for concurrent use.
type Identity struct {
	Name string
	// Sessions are bound to ID.
	ID protocol.IdentityID
	Resources

	rights          atomic.Pointer[Rights]
	limits          atomic.Pointer[config.IdentityLimits]
	connectionCount atomic.Int64
	standbyCount    atomic.Int64
	createdAt       time.Time
	requestBucket   tokenBucket
	closeBucket     tokenBucket
	localBucket     tokenBucket
	actionBucket    tokenBucket
}

// NewController returns a Controller with the rules and limits of configuration.
func NewController(configuration *config.Config, usesTLS bool) *Controller {
	return &Controller{usesTLS: usesTLS, config: configuration, identities: map[string]*Identity{}}
}

// SetConfig replaces the rules and limits, for open connections too.
func (c *Controller) SetConfig(configuration *config.Config) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.config = configuration
	for _, identity := range c.identities {
		c.configureIdentity(identity)
	}
}

// GetIdentity returns the identity called name.
func (c *Controller) GetIdentity(name string) *Identity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	identity := c.identities[name]
	if identity == nil {
		identity = &Identity{Name: name, ID: protocol.HashIdentity(name), Resources: newResources(), createdAt: time.Now()}
		c.configureIdentity(identity)
		c.identities[name] = identity
	}
	return identity
}

// FindName returns the name of the identity with id, or "" if it has never connected.
func (c *Controller) FindName(id protocol.IdentityID) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, identity := range c.identities {
		if identity.ID == id {
			return name
		}
	}
	return ""
}

func (c *Controller) configureIdentity(identity *Identity) {
	rights := compileRights(identity.Name, c.config.Access)
	if !c.usesTLS && len(c.config.Access) == 0 {
		rights.addRight(config.Wildcard, protocol.RightAdmin)
	}
	identity.rights.Store(rights)

	var own, shared config.IdentityLimits
	for _, limits := range c.config.Limits {
		switch limits.Identity {
		case identity.Name:
			own = limits
		case config.Wildcard:
			shared = limits
		}
	}
	identity.limits.Store(&config.IdentityLimits{
		MaxConnections:       cmp.Or(own.MaxConnections, shared.MaxConnections, DefaultMaxConnections),
		MaxRequestsPerSecond: cmp.Or(own.MaxRequestsPerSecond, shared.MaxRequestsPerSecond, DefaultMaxRequestsPerSecond),
		MaxWatches:           cmp.Or(own.MaxWatches, shared.MaxWatches, DefaultMaxWatches),
	})
}

// Rights returns the identity's current rights.
func (i *Identity) Rights() *Rights { return i.rights.Load() }

// MaxWatches returns the identity's current limit on watches.
func (i *Identity) MaxWatches() int { return i.limits.Load().MaxWatches }

// AddConnection counts a connection until RemoveConnection, or returns
// ErrTooManyConnections.
func (i *Identity) AddConnection() error { return i.addToCount(&i.connectionCount) }

// AddStandby is AddConnection for a standby, until RemoveStandby. Standbys have a count of
// their own under the same limit, so they exclude no client.
func (i *Identity) AddStandby() error { return i.addToCount(&i.standbyCount) }

// RemoveStandby reverses a successful AddStandby.
func (i *Identity) RemoveStandby() { i.standbyCount.Add(-1) }

func (i *Identity) addToCount(count *atomic.Int64) error {
	limit, limitName := i.limits.Load().MaxConnections, "max_connections"
	if limit > MaxConnectionsWithoutRights && i.Rights().IsEmpty() {
		limit, limitName = MaxConnectionsWithoutRights, "the limit for an identity without rights"
	}
	if count.Add(1) > int64(limit) {
		count.Add(-1)
		return fmt.Errorf("%w: identity %q has reached %s (%d) on this gateway", ErrTooManyConnections, i.Name, limitName, limit)
	}
	return nil
}

// RemoveConnection reverses a successful AddConnection.
func (i *Identity) RemoveConnection() { i.connectionCount.Add(-1) }
