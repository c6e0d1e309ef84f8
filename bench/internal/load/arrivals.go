package load

import (
	"math"
	"math/rand/v2"
	"time"
)

// arrivalProcess is a Poisson process with bursts. It draws arrivals at a constant
// rate in virtual time, which runs faster than real time during a burst and
// slower in between, and agrees with it at the start of each burst period.
type arrivalProcess struct {
	traffic *Traffic
	random  *rand.Rand
	// meanInterval and virtualTime are in nanoseconds.
	meanInterval, virtualTime float64
}

// drawArrival returns the time of the next arrival.
func (p *arrivalProcess) drawArrival() time.Duration {
	// The bound prevents an overflow at very low rates.
	p.virtualTime = min(p.virtualTime+p.random.ExpFloat64()*p.meanInterval, math.MaxInt64/2)
	if p.traffic.BurstDuration == 0 {
		return time.Duration(p.virtualTime)
	}
	period, burst := float64(p.traffic.BurstPeriod), float64(p.traffic.BurstDuration)
	periodStart := math.Floor(p.virtualTime/period) * period
	phase, virtualBurst := p.virtualTime-periodStart, burst*p.traffic.BurstFactor
	if phase <= virtualBurst {
		return time.Duration(periodStart + phase/p.traffic.BurstFactor)
	}
	return time.Duration(periodStart + burst + (phase-virtualBurst)*(period-burst)/(period-virtualBurst))
}
