package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/history"
)

// MinimumHoldScenario is the name under which each pair of consecutive grants with a minimum hold is recorded.
const MinimumHoldScenario = "minimum-hold"

// contendWithMinimumHold makes every region try one lock until ctx ends, and requires that its grants are minHold apart.
// A retained lock rejects tries without a holder, so the calls themselves are not recorded.
func (w *Workload) contendWithMinimumHold(ctx context.Context, namespace string, minHold time.Duration) {
	observer := w.newReader(nil, MinimumHoldScenario, namespace)
	path := fmt.Sprintf("%s/hold-%s-%d", namespace, w.config.RunID, minHold.Milliseconds())
	grantsByRegion := make([][]*history.Record, len(w.regions))
	var contenders sync.WaitGroup
	for index, region := range w.regions {
		s, random := w.newReader(w.clients[region], MinimumHoldScenario, namespace).newSession(w.config.MaxTTL), w.newRandom(path+region)
		contenders.Go(func() {
			for ; ctx.Err() == nil; retry.Sleep(ctx, DrawDuration(random, 0, time.Second)) {
				callCtx, cancel := context.WithTimeout(ctx, operationTimeout)
				record := s.startRecord(history.Acquire, 0, path)
				if grant, err := s.state.TryAcquire(callCtx, path, client.WithMinHold(minHold)); err == nil {
					record.Token, record.Return = grant.Token(), w.config.Clock.Now()
					grantsByRegion[index] = append(grantsByRegion[index], record)
					retry.Sleep(ctx, DrawDuration(random, 0, time.Second))
					_ = grant.Release(callCtx) // The hold must last whatever the outcome is.
				}
				cancel()
			}
		})
	}
	contenders.Wait()
	grants := slices.SortedFunc(slices.Values(slices.Concat(grantsByRegion...)), func(a, b *history.Record) int { return cmp.Compare(a.Token, b.Token) })
	for index := 1; index < len(grants); index++ {
		_ = observer.recordScenario(MinimumHoldScenario, func() error { // The history has the outcome.
			if previous, next := grants[index-1], grants[index]; next.Return.Sub(previous.Call) < minHold {
				return fmt.Errorf("%w: two grants are at most %s apart, expected at least %s: %s and %s", errViolation, next.Return.Sub(previous.Call), minHold, previous, next)
			}
			return nil
		})
	}
}
