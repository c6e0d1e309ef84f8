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

const (
	// DefaultShutdownTimeout is below the 30 s after which Kubernetes kills a pod.
	DefaultShutdownTimeout = 20 * time.Second
	// coldSuccessorTimeout bounds a shutdown's wait for successors that have nothing to prepare.
	coldSuccessorTimeout = 3 * time.Second
)

// ErrShutdownTimeout means that an elector has ended after ElectorConfig.ShutdownTimeout
// without waiting any longer. The elections that it still held are free within a TTL.
var ErrShutdownTimeout = clientcore.ErrShutdownTimeout

// ErrHandover is the context.Cause with which a LeadFunc is asked to stop while
// it still leads.
var ErrHandover = errors.New("the election is being handed over")

// LeadFunc does the work of one term, on its own goroutine. It must return once ctx ends, and
// only after its work has stopped. If the cause is ErrHandover, leadership stays valid until
// then, unless leadership.Context ends. Returning earlier resigns, and counts as a failure. Calls
// for one election never overlap.
type LeadFunc = func(ctx context.Context, election string, leadership *Leadership)

// ElectorConfig describes one instance's part in an election set.
type ElectorConfig struct {
	// Set is the path of the set, "namespace/name". Election e is the lock Set + "/" + e.
	Set string
	// Elections are those that this instance can lead: at most 16,384, in any order.
	Elections []string
	// Label names this instance. It is required. It should be unique in the set, and the
	// same after a restart, because the backoff of a failing instance is kept by label.
	Label string
	// Lead does the work of each term. Exactly one of Lead and Prepare must be set.
	Lead LeadFunc
	// Prepare loads the state of an election that this instance is to lead or stand by for, on
	// its own goroutine, and returns the function for that one term. It has no token, so it must
	// not write. The previous leader works until it has returned. An error passes the election to
	// another instance. ctx ends when the state is no longer needed: after the term, or without one.
	Prepare func(ctx context.Context, election string) (LeadFunc, error)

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
	// ShutdownTimeout bounds the elector's shutdown. Successors have half of it to prepare.
	// 0 means DefaultShutdownTimeout.
	ShutdownTimeout time.Duration
	// ReleaseOnExit gives the elector's session WithReleaseOnExit.
	ReleaseOnExit bool
}

// Elector is a running member of an election set.
type Elector struct {
	client *Client
	state  *clientcore.Elector
	// err is set before ended is closed.
	ended chan struct{}
	err   error
}

// RunElector is StartElector and Wait, for a fixed list of at least one election.
func (c *Client) RunElector(ctx context.Context, config ElectorConfig) error {
	if len(config.Elections) == 0 {
		return fmt.Errorf("%w: RunElector needs at least one election", ErrInvalidArgument)
	}
	elector, err := c.StartElector(ctx, config)
	if err != nil {
		return err
	}
	return elector.Wait()
}

// StartElector joins an election set, and leads the elections that the service gives this
// instance. It campaigns again after a loss, and waits through outages. When ctx ends, it
// hands each election to its successor.
func (c *Client) StartElector(ctx context.Context, config ElectorConfig) (*Elector, error) {
	namespace, setName, err := splitPath(config.Set)
	switch {
	case err != nil:
		return nil, err
	case (config.Lead == nil) == (config.Prepare == nil):
		return nil, fmt.Errorf("%w: exactly one of ElectorConfig.Prepare and ElectorConfig.Lead must be set", ErrInvalidArgument)
	case config.ShutdownTimeout < 0:
		return nil, fmt.Errorf("%w: ElectorConfig.ShutdownTimeout (%s) must not be negative", ErrInvalidArgument, config.ShutdownTimeout)
	}
	options := []SessionOption{WithTTL(cmp.Or(config.TTL, DefaultTTL)), WithLabel(config.Label)}
	if config.ReleaseOnExit {
		options = append(options, WithReleaseOnExit())
	}
	session, err := c.NewSession(options...)
	if err != nil {
		return nil, err
	}
	ctx, startShutdown := context.WithCancelCause(ctx)
	result := make(resultChannel, 1)
	e := &Elector{client: c, ended: make(chan struct{}), state: &clientcore.Elector{
		Namespace: namespace, SetName: setName, Elections: config.Elections, Value: bytes.Clone(config.Value),
		Weight: cmp.Or(config.Weight, 1), Priority: config.Priority,
		IsInPreferredRegion: config.PreferredRegion != "" && config.PreferredRegion == c.waitForRegion(ctx),
		Synchronize:         c.runUpdate, OnStop: clientcore.HandlerFunc(startShutdown),
		NewTerm: func(election string) clientcore.Term { return c.newTerm(ctx, &config, election) },
	}}
	if c.runUpdate(func() { err = session.state.StartElector(e.state, result) }); err != nil {
		startShutdown(err)
		return nil, err
	}
	go func() {
		defer close(e.ended)
		<-ctx.Done()
		e.err = e.shutDown(&config, result)
	}()
	return e, nil
}

func (e *Elector) shutDown(config *ElectorConfig, result resultChannel) error {
	timeout := cmp.Or(config.ShutdownTimeout, DefaultShutdownTimeout)
	successorTimeout := timeout / 2
	if config.Prepare == nil {
		successorTimeout = min(successorTimeout, coldSuccessorTimeout)
	}
	e.client.runUpdate(e.state.Leave)
	defer time.AfterFunc(successorTimeout, func() { e.client.cancelCall(e.state.Stop, nil) }).Stop()
	defer time.AfterFunc(timeout, func() { e.client.runUpdate(e.state.Abandon) }).Stop()
	return <-result
}

// SetElections replaces the elections that this instance can lead. It returns once the service
// has the list. The terms of removed ones then end with ErrHandover, and the others continue.
//
// After ErrInvalidArgument or ErrFailedPrecondition the previous list stays. After the end of
// ctx, the elector keeps offering the new one until the service accepts or rejects it.
func (e *Elector) SetElections(ctx context.Context, elections []string) error {
	return e.client.awaitCall(ctx, func(done clientcore.Handler) {
		if err := e.state.SetElections(elections, done); err != nil {
			e.client.core.QueueCompletion(done, err)
		}
	}, nil)
}

// Wait returns once the elector has ended and all of its callbacks have returned, or with
// ErrShutdownTimeout. The result is nil after a complete handover. An elector also ends, with
// that error, if its client is closed, its namespace is deleted or its right is removed.
func (e *Elector) Wait() error {
	<-e.ended
	return e.err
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
