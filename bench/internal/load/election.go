package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/test/exclusion"
)

// electionBackoff delays a candidate or an observer after a failure.
const electionBackoff = 500 * time.Millisecond

// startElections starts this worker's candidates and observers in region. The
// elections are in the region's first namespace, and the participants of each are
// spread over consecutive workers.
func (r *run) startElections(ctx context.Context, tasks *sync.WaitGroup, region *region) {
	options := r.worker.options
	namespaceIndex := region.index * options.Population.NamespacesPerRegion
	sessions := slices.DeleteFunc(slices.Clone(region.sessions), func(s *session) bool { return s.namespaceIndex != namespaceIndex })
	if len(sessions) == 0 {
		sessions = region.sessions
	}
	startedCount := 0
	for election := range divideEvenly(r.traffic.ElectionCount, len(options.Population.Regions), region.index) {
		key := key{fmt.Sprintf("%s/election-%d", r.worker.namespaces[namespaceIndex], election), new(exclusion.Lock), true}
		for participant := range r.traffic.CandidatesPerElection + r.traffic.ObserversPerElection {
			if (election+participant)%options.WorkerCount != options.WorkerIndex {
				continue
			}
			session, participate := sessions[startedCount%len(sessions)], r.serveTerm
			if participant >= r.traffic.CandidatesPerElection {
				participate = r.observeElection
			}
			startedCount++
			tasks.Go(func() { r.repeatParticipation(ctx, participate, session, key) })
		}
	}
}

// repeatParticipation calls participate until ctx ends, starting in the first half of the warm-up.
func (r *run) repeatParticipation(ctx context.Context, participate func(context.Context, *session, key) error, session *session, key key) {
	SleepUntil(ctx, r.origin.Add(-r.traffic.Warmup+rand.N(r.traffic.Warmup/2+1)))
	for ctx.Err() == nil {
		if err := participate(ctx, session, key); err != nil && ctx.Err() == nil {
			r.recordError(session, err)
			SleepUntil(ctx, time.Now().Add(electionBackoff))
		}
	}
}

// serveTerm campaigns, leads for a random tenure, and resigns.
func (r *run) serveTerm(ctx context.Context, session *session, key key) error {
	started := r.readClock()
	grant, err := session.Campaign(ctx, key.path)
	if err != nil {
		return err
	}
	leader := newHolder(grant, r.readClock())
	r.recorder.recordSample(session, result.Campaign, started, leader.start)
	SleepUntil(ctx, time.Now().Add(time.Duration(rand.ExpFloat64()*float64(r.traffic.LeaderTenure))))
	r.checkHolder(session, key, leader)
	return awaitCallback(ctx, grant.Release)
}

// observeElection checks that the observed terms never decrease.
func (r *run) observeElection(ctx context.Context, session *session, key key) error {
	observer, ok := session.connection.(driver.Observer)
	if !ok {
		return errors.New("the driver does not support election observers")
	}
	var lastTerm int64
	return observer.Observe(ctx, key.path, func(term int64) {
		if term < lastTerm {
			r.recordViolation(key.path, fmt.Errorf("observed term %d after term %d", term, lastTerm))
		}
		lastTerm = term
		r.recorder.recordCounters(session.clientRegion, r.readClock(), result.Counters{Observations: 1})
	})
}
