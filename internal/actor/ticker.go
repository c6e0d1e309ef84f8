package actor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/platform/hostprocess"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

// timerCount goroutines take turns, so that a long pass of one actor does not stop the ticks of the others.
const timerCount = 3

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
	t := &Ticker{startedAt: time.Now()}
	for turn := range timerCount {
		sleeper, err := netio.NewSleeper()
		if err != nil {
			return nil, fmt.Errorf("create a tick timer: %w", err)
		}
		go t.runTimer(ctx, sleeper, time.Duration(turn)*TickInterval)
	}
	return t, nil
}

func (t *Ticker) runTimer(ctx context.Context, sleeper *netio.Sleeper, phase time.Duration) {
	const period = timerCount * TickInterval
	defer sleeper.Close()
	for ctx.Err() == nil {
		sleeper.Sleep(period - (time.Since(t.startedAt)+phase)%period)
		hostprocess.ResetTimerSlack() // The busy threads take turns at running this goroutine.
		for _, loop := range t.listLoops() {
			loop.reportLongPass()
		}
		for _, loop := range t.listLoops() {
			loop.requestPass()
		}
	}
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
