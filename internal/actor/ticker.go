package actor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/platform/netio"
)

// Ticker ticks the idle loops of a node, all in one thread wake-up. A Go timer for each loop would
// take about five (journal/light-load.md). Unlike such a timer, it can wait behind busy sockets,
// so a loop that has input ticks by itself.
type Ticker struct {
	startedAt time.Time

	mutex sync.Mutex
	// loops is replaced, never modified.
	loops []*Loop
}

// StartTicker returns a Ticker that runs until ctx ends.
func StartTicker(ctx context.Context) (*Ticker, error) {
	sleeper, err := netio.NewSleeper()
	if err != nil {
		return nil, fmt.Errorf("create the tick timer: %w", err)
	}
	t := &Ticker{startedAt: time.Now()}
	go func() {
		defer sleeper.Close()
		for ctx.Err() == nil {
			sleeper.Sleep(TickInterval - time.Since(t.startedAt)%TickInterval)
			for _, loop := range t.listLoops() {
				loop.requestPass()
			}
		}
	}()
	return t, nil
}

// countTicks returns the number of ticks that have been due so far.
func (t *Ticker) countTicks() int64 { return int64(time.Since(t.startedAt) / TickInterval) }

func (t *Ticker) listLoops() []*Loop {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.loops
}

func (t *Ticker) addLoop(added *Loop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loops = append(slices.Clone(t.loops), added)
}

func (t *Ticker) removeLoop(removed *Loop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loops = slices.DeleteFunc(slices.Clone(t.loops), func(loop *Loop) bool { return loop == removed })
}
