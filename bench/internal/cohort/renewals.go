package cohort

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
)

// renewalsPerTTL is the client's renewal rate.
const renewalsPerTTL = 5

// synchronizedRenewals makes the population of all workers renew in the same
// instant. It delays the population's other requests too.
type synchronizedRenewals struct{ Options }

func (synchronizedRenewals) prepare(context.Context, *Set) error { return nil }

func (s synchronizedRenewals) run(ctx context.Context, end time.Time) {
	interval := s.SessionTTL / renewalsPerTTL
	s.PopulationSockets.fault.Store(&socketFault{writePeriod: interval})
	load.SleepUntil(ctx, end)
	// A client whose write is delayed suspects its gateway. Reconnects stay blocked
	// until the last delayed writes are answered.
	s.PopulationSockets.fault.Store(&socketFault{})
	load.SleepUntil(ctx, end.Add(2*interval))
	s.PopulationSockets.fault.Store(nil)
}

// addMeasurements adds nothing, because the worker monitors the population.
func (synchronizedRenewals) addMeasurements(*result.Result) {}
