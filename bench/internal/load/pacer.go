package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

const (
	// maxOutstandingCycles bounds a worker's memory, release queues included, when
	// the cluster does not keep up.
	maxOutstandingCycles = 500_000
	// arrivalRatePerPacer leaves a pacer's processor time to write each try and its release to a socket.
	arrivalRatePerPacer = 10_000
	// minPacerSleep limits a pacer's wake-ups to 10,000 per second.
	minPacerSleep = 100 * time.Microsecond
	// maxPacerSleep bounds the time until a pacer notices the end of its context.
	maxPacerSleep = 20 * time.Millisecond
)

// pacer sends open-loop requests at their scheduled times. It sleeps on a timerfd. An idle
// Go runtime rounds its own timers up to a millisecond, and a thread in nanosleep keeps its
// processor, on which the goroutines that write the requests are queued.
type pacer struct {
	run      *run
	sleeper  *netio.Sleeper
	arrivals arrivalProcess
	// cumulativeShares[i] is the sum of the traffic shares of Worker.regions[:i+1].
	cumulativeShares []float64
	lag              result.Histogram

	mutex sync.Mutex
	// releases is in order of scheduled time, because the hold time is constant.
	releases []*cycle
}

func (r *run) startPacers(ctx context.Context, tasks *sync.WaitGroup) error {
	var cumulativeShares []float64
	var totalShare float64
	for _, region := range r.worker.regions {
		totalShare += r.worker.getTrafficShare(r.traffic, region)
		cumulativeShares = append(cumulativeShares, totalShare)
	}
	arrivalRate := r.traffic.Rate / 2 * totalShare
	peakRate := arrivalRate
	if r.traffic.BurstDuration > 0 {
		peakRate *= r.traffic.BurstFactor
	}
	// A pacer that is behind keeps its processor, and the responses need the other half.
	pacerCount := min(int(math.Ceil(peakRate/arrivalRatePerPacer)), max(runtime.GOMAXPROCS(0)/2, 1))
	for range pacerCount {
		sleeper, err := netio.NewSleeper()
		if err != nil {
			return fmt.Errorf("create a pacer's timer: %w", err)
		}
		p := &pacer{run: r, sleeper: sleeper, cumulativeShares: cumulativeShares, arrivals: arrivalProcess{
			traffic: &r.traffic, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
			meanInterval: float64(time.Second) * float64(pacerCount) / arrivalRate, virtualTime: float64(min(r.readClock(), r.traffic.JoinOffset)),
		}}
		// A pacer counts as outstanding until it has sent its last arrival.
		r.outstandingCount.Add(1)
		tasks.Go(func() { p.sendRequests(ctx) })
	}
	return nil
}

func (p *pacer) sendRequests(ctx context.Context) {
	defer p.sleeper.Close()
	traffic := &p.run.traffic
	arrival := p.drawArrival()
	for ctx.Err() == nil {
		now := p.run.readClock()
		// Requests go out in scheduled order, so a backlog starves neither kind.
		release, releaseTime := p.takeRelease(min(now, arrival))
		switch {
		case release != nil:
			p.recordLag(releaseTime, now)
			release.sendRelease()
		case arrival <= now:
			p.recordLag(arrival, now)
			p.sendArrival(arrival)
			arrival = p.drawArrival()
		default:
			delay := min(arrival, releaseTime, now+maxPacerSleep) - now
			if traffic.HoldTime > 0 {
				// No release that is queued during the sleep is due before it ends.
				delay = min(delay, traffic.HoldTime)
			}
			p.sleeper.Sleep(max(delay, minPacerSleep, traffic.SendInterval))
		}
	}
	p.run.recorder.updateResult(func(outcome *result.Result) { outcome.SchedulingLag.Merge(p.lag) })
}

// drawArrival returns the next arrival's time, or the greatest duration after the last.
func (p *pacer) drawArrival() time.Duration {
	if arrival := p.arrivals.drawArrival(); arrival < p.run.traffic.Duration {
		return arrival
	}
	p.run.outstandingCount.Add(-1)
	return math.MaxInt64
}

func (p *pacer) recordLag(scheduled, now time.Duration) {
	if scheduled >= 0 {
		p.lag.Record(now - scheduled)
	}
}

func (p *pacer) sendArrival(scheduled time.Duration) {
	regionIndex, _ := slices.BinarySearch(p.cumulativeShares, rand.Float64()*p.cumulativeShares[len(p.cumulativeShares)-1])
	sessions := p.run.worker.regions[regionIndex].sessions
	session := sessions[rand.IntN(len(sessions))].drawNamespace()
	if p.run.outstandingCount.Load() >= maxOutstandingCycles {
		p.run.recordError(session, errDropped)
		return
	}
	p.run.newCycle(session, p).sendAcquire(scheduled)
}

func (p *pacer) scheduleRelease(c *cycle) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releases = append(p.releases, c)
}

// takeRelease returns the time of the first queued release, and dequeues and
// returns its cycle if that time is not after limit.
func (p *pacer) takeRelease(limit time.Duration) (*cycle, time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.releases) == 0 {
		return nil, math.MaxInt64
	}
	first := p.releases[0]
	if first.scheduled > limit {
		return nil, first.scheduled
	}
	p.releases = p.releases[1:]
	return first, first.scheduled
}
