package workload

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/conformance/command"
)

const electionName = "leader"

// elector is a member of a set with one election, in any client library.
type elector interface {
	// readTerm waits for the next term. Its work ignores every request to stop,
	// and returns when the grant's Release is called.
	readTerm(ctx context.Context) (grant, error)
	close()
}

type goElector struct {
	terms chan goTerm
	stop  context.CancelFunc
}

type goTerm struct {
	*client.Leadership
	finished chan struct{}
}

func (r *reader) startGoElector(set string, ttl time.Duration) elector {
	ctx, stop := context.WithCancel(context.Background())
	e := goElector{make(chan goTerm), stop}
	lead := func(_ context.Context, _ string, leadership *client.Leadership) {
		term := goTerm{leadership, make(chan struct{})}
		select {
		case e.terms <- term:
			<-term.finished
		case <-ctx.Done():
		}
	}
	config := client.ElectorConfig{Set: set, Elections: []string{electionName}, Label: r.label, TTL: ttl, ShutdownTimeout: ttl, Lead: lead}
	go func() { _ = r.connection.RunElector(ctx, config) }() // After an error, readTerm times out.
	return e
}

func (e goElector) readTerm(ctx context.Context) (grant, error) {
	select {
	case term := <-e.terms:
		return term, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (e goElector) close() { e.stop() }

func (t goTerm) Release(context.Context) error {
	close(t.finished)
	return errUnconfirmedRelease
}

type driverElector struct {
	driver *driverCaller
	id     int
}

type driverTerm struct{ driverGrant }

func (c *driverCaller) startElector(ctx context.Context, set, label string, ttl time.Duration) (elector, error) {
	result, err := c.executeCommand(ctx, command.Command{Operation: command.StartElector, Paths: []string{set, electionName}, Text: label, DurationMs: ttl.Milliseconds()})
	return driverElector{c, result.ID}, err
}

func (e driverElector) readTerm(ctx context.Context) (grant, error) {
	result, err := e.driver.executeCommand(ctx, command.Command{Operation: command.ReadTerm, Target: e.id})
	return driverTerm{driverGrant{e.driver, result}}, err
}

func (e driverElector) close() {
	e.driver.sendCommand(command.Command{Operation: command.CloseElector, Target: e.id})
}

func (t driverTerm) Release(context.Context) error {
	t.caller.sendCommand(command.Command{Operation: command.FinishTerm, Target: t.acquisition.ID})
	return errUnconfirmedRelease
}
