package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/exclusion"
	"github.com/cinderholt/meridian/test/history"
)

// lockModes lists a mode once for each unit of its probability, for each lock that is used in several modes.
var lockModes = map[string][]exclusion.Mode{
	"readers": {{Shared: true}, {Shared: true}, {Shared: true}, {Shared: true}, {}},
	"permits": {{Permits: 3}, {Permits: 3}, {Permits: 3}, {Permits: 3}, {Permits: 3}, {Permits: 2}, {}},
}

func listModeOptions(mode exclusion.Mode) []client.CallOption {
	switch {
	case mode.Shared:
		return []client.CallOption{client.WithShared()}
	case mode.Permits != 0:
		return []client.CallOption{client.WithPermits(mode.Permits)}
	default:
		return nil
	}
}

func convertHolders(state *client.LockState) (holders []history.Holder) {
	for _, holder := range state.GetHolders() {
		mode := exclusion.Mode{Shared: state.Shared, Permits: int(state.Permits), Slot: int(holder.Slot)}
		holders = append(holders, history.Holder{Token: holder.Token, Mode: mode})
	}
	return holders
}

// holdInRandomMode also reads the lock and validates its token meanwhile.
func (w *worker) holdInRandomMode(ctx context.Context) error {
	name := DrawElement(w.random, []string{"readers", "permits"})
	path := w.formatPath(fmt.Sprintf("modes-g%d-%s", time.Duration(w.config.Clock.Now())/generationDuration, name))
	mode := DrawElement(w.random, lockModes[name])
	acquireCtx, cancel := context.WithTimeout(ctx, drawWaitTimeout(w.random))
	defer cancel()
	held, err := w.acquireInMode(acquireCtx, w.random.IntN(4) > 0, []string{path}, mode)
	if err != nil {
		return err
	}
	// The history has both outcomes.
	_, _ = w.getToken(ctx, path)
	_ = w.validateToken(ctx, path, held.grant.Token(), listModeOptions(mode)...)
	w.simulateWork(ctx)
	return held.release(ctx)
}
