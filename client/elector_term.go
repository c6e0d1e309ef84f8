package client

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// term implements clientcore.Term.
type term struct {
	grant    Grant
	election string
	prepare  func(context.Context, string) (LeadFunc, error)
	lead     LeadFunc
	// ctx lasts as long as the campaign.
	ctx                   context.Context
	endCampaign, stopWork context.CancelCauseFunc
}

func (c *Client) newTerm(ctx context.Context, config *ElectorConfig, election string) *term {
	t := &term{grant: Grant{client: c}, election: election, prepare: config.Prepare, lead: config.Lead}
	t.ctx, t.endCampaign = context.WithCancelCause(context.WithoutCancel(ctx))
	c.observeAcquisition(ctx, &t.grant)
	return t
}

func (t *term) Acquisition() *clientcore.Acquisition { return &t.grant.acquisition }

func (t *term) StartPreparation(finish func(isReady bool)) (isStarted bool) {
	if t.prepare == nil {
		return false
	}
	go func() {
		var err error
		defer t.finishCallback(func() { finish(err == nil && t.lead != nil) })
		t.lead, err = t.prepare(t.ctx, t.election)
	}()
	return true
}

func (t *term) DiscardPreparation() { t.endCampaign(nil) }

func (t *term) StartWork(finish func()) {
	t.grant.createContext(context.WithoutCancel(t.ctx))
	var ctx context.Context
	ctx, t.stopWork = context.WithCancelCause(t.grant.ctx)
	go func() {
		// After runtime.Goexit, the goroutines that Lead has started may still be working.
		releaseDelay := DefaultStopTimeout
		defer t.finishCallback(func() {
			if releaseDelay != 0 {
				t.grant.acquisition.EndBeforeRelease()
			}
			t.stopWork(nil)
			t.endCampaign(nil)
			if releaseDelay == 0 {
				finish()
			} else {
				time.AfterFunc(releaseDelay, func() { t.grant.client.runUpdate(finish) })
			}
		})
		t.lead(ctx, t.election, &Leadership{&t.grant})
		releaseDelay = 0
	}()
}

// finishCallback must be deferred, so that it also follows runtime.Goexit. A panic releases
// nothing, because the callback's other goroutines work until the process has exited.
func (t *term) finishCallback(finish func()) {
	if value := recover(); value != nil {
		panic(value)
	}
	t.grant.client.runUpdate(finish)
}

func (t *term) StopWork() {
	if t.grant.client.core.IsClosed() {
		t.stopWork(ErrClosed)
	} else {
		t.stopWork(ErrHandover)
	}
}
