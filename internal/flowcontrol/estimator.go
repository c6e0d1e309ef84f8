package flowcontrol

import (
	"slices"
	"time"
)

const (
	// roundTripSampleCount is about 4 s of leader queries.
	roundTripSampleCount = 8
	// baseLatencySampleCount is the number of batches after which kindState.baseLatency has followed a rise.
	baseLatencySampleCount = 16
	// peakDecayDivisor halves the peak in 7 s.
	peakDecayDivisor = 512

	// On a link with packet loss, each lost packet stalls its connection for a round
	// trip. Each type of control message is therefore limited to about
	// controlMessagesPerRoundTrip, with a delay of at most MaxControlInterval.
	controlMessagesPerRoundTrip = 8
	// MaxControlInterval bounds Estimator.GetControlInterval.
	MaxControlInterval = 250 * time.Millisecond
)

// Estimator holds all that a gateway knows about the latency to one group's leader.
type Estimator struct {
	// isRemote is set if the leader is in another region.
	isRemote bool
	// roundTrips holds the latest samples, oldest first.
	roundTrips []time.Duration
	// minRoundTrip is their minimum, which excludes queueing. maxRoundTrip includes the network's jitter.
	minRoundTrip, maxRoundTrip time.Duration
	trend                      roundTripTrend
	// peak is a decaying maximum over the batches that were sent once.
	peak time.Duration
	// stall is how long the oldest batch that may still arrive has been unanswered.
	stall time.Duration
}

// AddRoundTrip takes the latency of a query that the leader answers without queueing it.
func (e *Estimator) AddRoundTrip(sample time.Duration) {
	if len(e.roundTrips) == roundTripSampleCount {
		e.roundTrips = slices.Delete(e.roundTrips, 0, 1)
	}
	e.roundTrips = append(e.roundTrips, sample)
	e.minRoundTrip, e.maxRoundTrip = slices.Min(e.roundTrips), slices.Max(e.roundTrips)
	e.trend.recordSamples(e.roundTrips)
}

// RoundTrip returns the latest sample, or 0.
func (e *Estimator) RoundTrip() time.Duration {
	if len(e.roundTrips) == 0 {
		return 0
	}
	return e.roundTrips[len(e.roundTrips)-1]
}

// AddUnansweredBatch must be called for each such batch after each Controller.Tick. A
// batch that a later one has overtaken is probably lost, so its age says nothing about
// a link that answers quickly.
func (e *Estimator) AddUnansweredBatch(age time.Duration, isOvertaken bool) {
	if !isOvertaken || e.peak >= slowDelay {
		e.stall = max(e.stall, age)
	}
}

// IsSlow reports whether the batches for a leader in another region currently take a second
// longer than its queries. A long round trip alone does not limit a link's throughput.
func (e *Estimator) IsSlow() bool { return e.isRemote && e.stall >= e.RoundTrip()+slowDelay }

// GetRetransmissionTimeout allows for reordering: a relay overtakes the direct link's whole queue.
func (e *Estimator) GetRetransmissionTimeout() time.Duration {
	return max(MinRetransmissionTimeout, 2*e.peak)
}

// GetControlInterval returns the minimum time between two batches of renewals, or two
// searches for a leader.
func (e *Estimator) GetControlInterval() time.Duration {
	if !e.isRemote {
		return 0
	}
	return min(e.RoundTrip()/controlMessagesPerRoundTrip, MaxControlInterval)
}

func (e *Estimator) tick() {
	e.peak -= e.peak / peakDecayDivisor
	e.stall = 0
}
