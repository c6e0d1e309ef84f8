package regional

import (
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxRoundTripIncrease is how much one sample raises an estimate. An estimate thus stays
// near the minimum through loss and spikes, and follows a lasting change within minutes.
const maxRoundTripIncrease = 100 * time.Microsecond

// roundTripTable has, by region, the round trip of this replica's lease renewals.
type roundTripTable map[string]time.Duration

func (t roundTripTable) recordSample(region string, sample time.Duration) {
	if estimate, isKnown := t[region]; isKnown {
		sample = min(sample, estimate+maxRoundTripIncrease)
	}
	t[region] = sample
}

func (t roundTripTable) listRoundTrips() (roundTrips []*peerpb.RoundTrip) {
	for _, region := range slices.Sorted(maps.Keys(t)) {
		roundTrips = append(roundTrips, &peerpb.RoundTrip{Region: region, DurationMs: clock.ToMilliseconds(t[region])})
	}
	return roundTrips
}
