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
	s.PopulationSockets.fault.Store(&socketFault{writePeriod: s.SessionTTL / renewalsPerTTL})
	load.SleepUntil(ctx, end)
	s.PopulationSockets.fault.Store(nil)
}

// addMeasurements adds nothing, because the worker monitors the population.
func (synchronizedRenewals) addMeasurements(*result.Result) {}
