package wanproxy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	// packetSize is the TCP payload of a 1500-byte packet.
	packetSize = 1448
	// minRetransmissionTimeout is added to the round trip, as Linux does.
	minRetransmissionTimeout = 200 * time.Millisecond
	// maxRetransmissions bounds the exponential backoff of one packet.
	maxRetransmissions = 6
	// maxDuration bounds each duration in Conditions, so that sums cannot overflow.
	maxDuration = time.Hour
)

// Conditions describes one direction of a link. The zero value adds no delay.
type Conditions struct {
	// Delay is the one-way delay.
	Delay time.Duration
	// Jitter is the upper bound of a uniformly distributed extra delay.
	Jitter time.Duration
	// The link stalls for the first SpikeDuration of every SpikeInterval.
	SpikeDuration time.Duration
	SpikeInterval time.Duration
	// LossRate is the probability that a packet is lost. A datagram is dropped.
	// A proxy cannot drop TCP's packets, so it stalls the stream for a retransmission timeout.
	LossRate float64
}

// Validate reports the first field that is out of range.
func (c Conditions) Validate() error {
	for _, field := range []struct {
		name  string
		value time.Duration
	}{{"delay", c.Delay}, {"jitter", c.Jitter}, {"spike duration", c.SpikeDuration}, {"spike interval", c.SpikeInterval}} {
		if field.value < 0 || field.value > maxDuration {
			return fmt.Errorf("%s (%s) must be between 0 and %s", field.name, field.value, maxDuration)
		}
	}
	if c.SpikeDuration > 0 && c.SpikeDuration >= c.SpikeInterval {
		return fmt.Errorf("spike duration (%s) must be less than the spike interval (%s)", c.SpikeDuration, c.SpikeInterval)
	}
	if math.IsNaN(c.LossRate) || c.LossRate < 0 || c.LossRate >= 1 {
		return fmt.Errorf("loss (%g%%) must be at least 0%% and less than 100%%", 100*c.LossRate)
	}
	return nil
}

// sampleDelay returns the transit time of size bytes of TCP that are sent when the
// conditions have been in effect for elapsed.
func (c Conditions) sampleDelay(random *rand.Rand, elapsed time.Duration, size int) time.Duration {
	delay := c.Delay
	if c.Jitter > 0 {
		delay += time.Duration(random.Int64N(int64(c.Jitter)))
	}
	if c.SpikeDuration > 0 {
		delay += max(0, c.SpikeDuration-elapsed%c.SpikeInterval)
	}
	if c.LossRate > 0 {
		packetCount := (size + packetSize - 1) / packetSize
		probability := 1 - math.Pow(1-c.LossRate, float64(packetCount))
		for attempt := 0; attempt < maxRetransmissions && random.Float64() < probability; attempt++ {
			delay += (minRetransmissionTimeout + 2*c.Delay) << attempt
			probability = c.LossRate
		}
	}
	return delay
}
