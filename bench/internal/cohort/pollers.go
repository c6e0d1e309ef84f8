package cohort

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
)

// Polls counts the pairs of a read and a try that pollers sent.
const Polls = "polls"

const pollersPerConnection = 16

// pollers is a cohort of sessions that poll one held lock, and ignore rejections.
type pollers struct {
	Options
	pool            *Pool
	path            string
	holder          *client.Grant
	pollCount       atomic.Int64
	hasSecondHolder atomic.Bool
}

func (p *pollers) prepare(ctx context.Context, set *Set) (err error) {
	p.path = p.newPathPrefix() + "polled"
	if p.pool, err = set.openPool(ctx, p.PollerCount/pollersPerConnection, p.PollerCount); err == nil {
		p.holder, err = p.pool.Sessions[0].Acquire(ctx, p.path, client.WithWaitForAvailability())
	}
	return err
}

func (p *pollers) run(ctx context.Context, end time.Time) {
	var tasks sync.WaitGroup
	for index, session := range p.pool.Sessions {
		tasks.Go(func() {
			for ; ctx.Err() == nil && time.Now().Before(end); p.pollCount.Add(1) {
				_, _ = p.pool.Clients[index%len(p.pool.Clients)].Get(ctx, p.path)
				if _, err := session.TryAcquire(ctx, p.path); err == nil && p.holder.Valid() {
					p.hasSecondHolder.Store(true)
				}
			}
		})
	}
	tasks.Wait()
}

func (p *pollers) addMeasurements(outcome *result.Result) {
	outcome.Cohorts.AddCount(Polls, p.pollCount.Load())
	if !p.holder.Valid() {
		recordLostGrant(outcome)
	}
	if p.hasSecondHolder.Load() {
		outcome.Violations.Add(p.path, errors.New("two holders: a try succeeded while the first grant was valid"))
	}
}
