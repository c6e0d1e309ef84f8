package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
)

// namespacePollInterval is the delay between reads of a namespace that was just created.
const namespacePollInterval = 100 * time.Millisecond

// Meridian is the Driver for Meridian. It uses only the public client.
type Meridian struct {
	// Regions holds the client configuration of each region.
	Regions map[string]client.Config
	// PinEndpoints gives each connection one endpoint. That spreads a few
	// connections evenly, from the start, and
	// disables failover.
	PinEndpoints bool
	// Identities, unless empty, supplies the certificates of the connections in turn.
	Identities []*tls.Config
	// WaitsForGateway makes Connect retry until its context ends.
	WaitsForGateway bool
}

// Connect implements Driver.
func (d Meridian) Connect(ctx context.Context, region string, index int) (Connection, error) {
	config := d.Regions[region]
	if d.PinEndpoints {
		config.Endpoints, config.OnlyListedEndpoints = []string{config.Endpoints[index%len(config.Endpoints)]}, true
	}
	if len(d.Identities) > 0 {
		config.TLS = d.Identities[index%len(d.Identities)]
	}
	var options []client.CallOption
	if d.WaitsForGateway {
		options = append(options, client.WithWaitForAvailability())
	}
	connection, err := client.Connect(ctx, config, options...)
	if err != nil {
		return nil, err
	}
	return meridianConnection{connection}, nil
}

type meridianConnection struct{ client *client.Client }

// EnsureNamespace needs the admin right only if the namespace is missing.
func (c meridianConnection) EnsureNamespace(ctx context.Context, namespace, region string) error {
	for isCreated := false; ; isCreated = true {
		if _, err := c.client.Get(ctx, namespace+"/probe", client.WithWaitForAvailability()); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if !isCreated {
			_, err := c.client.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{
				CreateNamespace: &meridianv1.CreateNamespace{Name: namespace, Region: region},
			}})
			if err != nil && !errors.Is(err, client.ErrAlreadyExists) {
				return err
			}
		}
		time.Sleep(namespacePollInterval)
	}
}

func (c meridianConnection) OpenSession(_ context.Context, ttl time.Duration) (Session, error) {
	session, err := c.client.NewSession(client.WithTTL(ttl), client.WithReleaseOnExit(), client.WithStopTimeout(0))
	if err != nil {
		return nil, err
	}
	return meridianSession{session}, nil
}

func (c meridianConnection) Observe(ctx context.Context, path string, onLeader func(term int64)) error {
	for state, err := range c.client.Observe(ctx, path) {
		if err != nil {
			return err
		}
		if state.Held {
			onLeader(state.Token)
		}
	}
	return nil
}

func (c meridianConnection) GetToken(ctx context.Context, path string) (int64, error) {
	state, err := c.client.Get(ctx, path)
	return state.GetToken(), err
}

func (c meridianConnection) Close() error { return c.client.Close() }

type meridianSession struct{ session *client.Session }

func (s meridianSession) TryAcquire(path string, done func(Grant, error)) {
	s.session.TryAcquireAsync(context.Background(), path, func(grant *client.Grant, err error) {
		switch {
		case err == nil:
			done(meridianGrant{grant}, nil)
		case errors.Is(err, client.ErrLocked):
			done(nil, ErrLocked)
		default:
			done(nil, err)
		}
	})
}

func (s meridianSession) Campaign(ctx context.Context, path string) (Grant, error) {
	leadership, err := s.session.Campaign(ctx, path, nil)
	if err != nil {
		return nil, err
	}
	return meridianGrant{leadership.Grant}, nil
}

func (s meridianSession) Close(ctx context.Context) error { return s.session.Close(ctx) }

type meridianGrant struct{ *client.Grant }

func (g meridianGrant) GetLossCause() error { return context.Cause(g.Context()) }

func (g meridianGrant) Release(done func(error)) { g.ReleaseAsync(done) }
