package main

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// lease is a grant or a term.
type lease interface {
	Remaining() time.Duration
	Context() context.Context
}

// term is a call of ElectorConfig.Lead, which returns once finished is closed.
type term struct {
	*client.Leadership
	ctx      context.Context
	election string
	finished chan struct{}
}

func (t *term) Context() context.Context { return t.ctx }

type elector struct {
	*client.Elector
	shutDown context.CancelFunc
	terms    chan *term
}

func (d *driver) executeElectorCommand(ctx context.Context, input command.Command, target any) (output any, err error) {
	e, _ := target.(*elector)
	switch input.Operation {
	case command.StartElector:
		output, err = d.startElector(ctx, input)
	case command.SetElections:
		err = e.SetElections(ctx, input.Paths)
	case command.CloseElector:
		e.shutDown()
		err = e.Wait()
	case command.ReadTerm:
		output = <-e.terms
	case command.FinishTerm:
		close(target.(*term).finished)
	default:
		err = fmt.Errorf("unknown operation %q", input.Operation)
	}
	return output, err
}

func (d *driver) startElector(ctx context.Context, input command.Command) (e *elector, err error) {
	e = &elector{terms: make(chan *term)}
	ctx, e.shutDown = context.WithCancel(ctx)
	duration := time.Duration(input.DurationMs) * time.Millisecond
	e.Elector, err = d.client.StartElector(ctx, client.ElectorConfig{
		Set: input.Paths[0], Elections: input.Paths[1:], Label: input.Text, TTL: duration, ShutdownTimeout: duration, ReleaseOnExit: input.ReleaseOnExit,
		Lead: func(ctx context.Context, election string, leadership *client.Leadership) {
			started := &term{leadership, ctx, election, make(chan struct{})}
			e.terms <- started
			<-started.finished
		},
	})
	return e, err
}
