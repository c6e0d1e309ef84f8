package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// successorTimeout bounds how long an elector that shuts down waits to be told its successors.
const successorTimeout = 3 * time.Second

// ErrHandover is the context.Cause with which ElectorConfig.Lead is asked to stop while
// it still leads.
var ErrHandover = errors.New("the election is being handed over")

// ElectorConfig describes one instance's part in an election set.
type ElectorConfig struct {
	// Set is the path of the set, "namespace/name". Election e is the lock Set + "/" + e.
	Set string
	// Elections are those that this instance can lead: from 1 to 16,384, in any order.
	Elections []string
	// Label names this instance. It is required, and should be unique in the set.
	Label string
	// Lead does the work of one term, on its own goroutine. It must return once ctx ends,
	// and only after its work has stopped. If the cause is ErrHandover, leadership stays
	// valid until then. Returning earlier resigns. Calls for one election never overlap.
	Lead func(ctx context.Context, election string, leadership *Leadership)

	// Weight is this instance's share of the elections, relative to the others. 0 means 1.
	Weight uint32
	// Priority orders the candidates of an election: only those with the highest lead it.
	Priority int32
	// PreferredRegion, which all instances of a set should share, favors those in that region
	// over others of equal priority. An instance is in the region of its gateway at its start.
	PreferredRegion string
	// Value is published with each election that this instance leads.
	Value []byte
	// TTL is that of the elector's session. 0 means DefaultTTL.
	TTL time.Duration
}

// RunElector joins an election set, and calls config.Lead for each election that the service
// gives this instance. It campaigns again after a loss, and waits through outages.
//
// When ctx ends, it hands each election to its successor and returns nil, or an error if
// the releases were not acknowledged. It fails earlier if config is rejected or the client
// is closed. In every case it returns only after all calls of Lead have.
func (c *Client) RunElector(ctx context.Context, config ElectorConfig) error {
	namespace, setName, err := splitPath(config.Set)
	if err != nil {
		return err
	}
	if config.Lead == nil {
		return fmt.Errorf("%w: ElectorConfig.Lead must be set", ErrInvalidArgument)
	}
	session, err := c.NewSession(WithTTL(cmp.Or(config.TTL, DefaultTTL)), WithLabel(config.Label))
	if err != nil {
		return err
	}
	workCtx := context.WithoutCancel(ctx)
	elector := &clientcore.Elector{
		Namespace: namespace, SetName: setName, Elections: config.Elections, Value: bytes.Clone(config.Value),
		Weight: cmp.Or(config.Weight, 1), Priority: config.Priority,
		IsInPreferredRegion: config.PreferredRegion != "" && config.PreferredRegion == c.waitForRegion(ctx),
		Synchronize:         c.runUpdate,
		NewTerm: func(election string) clientcore.Term {
			return &term{grant: Grant{client: c}, ctx: workCtx, election: election, lead: config.Lead}
		},
	}
	result := make(resultChannel, 1)
	c.runUpdate(func() { session.state.StartElector(elector, result) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	c.runUpdate(elector.Leave)
	defer time.AfterFunc(successorTimeout, func() { c.cancelCall(elector.Stop, nil) }).Stop()
	return <-result
}

func (c *Client) runUpdate(update func()) {
	c.beginUpdate()
	defer c.endUpdate()
	update()
}

// waitForRegion returns "" if ctx or the client ends before there is a connection.
func (c *Client) waitForRegion(ctx context.Context) string {
	const pollInterval = 20 * time.Millisecond
	for {
		if region := c.Region(); region != "" || ctx.Err() != nil || c.link.Lifetime().Err() != nil {
			return region
		}
		time.Sleep(pollInterval)
	}
}

// term implements clientcore.Term.
type term struct {
	grant    Grant
	ctx      context.Context
	cancel   context.CancelCauseFunc
	election string
	lead     func(context.Context, string, *Leadership)
}

func (t *term) Acquisition() *clientcore.Acquisition { return &t.grant.acquisition }

func (t *term) StartWork(finish func()) {
	t.grant.createContext(t.ctx)
	t.ctx, t.cancel = context.WithCancelCause(t.grant.ctx)
	go func() {
		t.lead(t.ctx, t.election, &Leadership{&t.grant})
		t.cancel(nil)
		t.grant.client.runUpdate(finish)
	}()
}

func (t *term) StopWork() {
	if t.grant.client.core.IsClosed() {
		t.cancel(ErrClosed)
	} else {
		t.cancel(ErrHandover)
	}
}
