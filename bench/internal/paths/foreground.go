package paths

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
)

const foregroundInterval = time.Millisecond

// measureForeground acquires and releases free locks in an open loop while action
// runs, and reports the action's duration and the latency of the acquires.
func (s *suite) measureForeground(ctx context.Context, name string, session *client.Session, action func() error) error {
	var mutex sync.Mutex
	var latencies result.Histogram
	var tasks errgroup.Group
	pacing, stopPacing := context.WithCancel(ctx)
	startTime := time.Now()
	tasks.Go(func() error {
		for index := 0; load.SleepUntil(pacing, startTime.Add(time.Duration(index)*foregroundInterval)); index++ {
			// Go's timers are up to 1 ms late, so latency counts from the actual send time.
			sendTime := time.Now()
			tasks.Go(func() error {
				grant, err := session.TryAcquire(ctx, fmt.Sprint(localRegion, "/", name, index))
				if err != nil {
					return err
				}
				mutex.Lock()
				latencies.Record(time.Since(sendTime))
				mutex.Unlock()
				return grant.Release(ctx)
			})
		}
		return nil
	})
	err := action()
	elapsed := time.Since(startTime)
	stopPacing()
	if err := errors.Join(err, tasks.Wait()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	s.report.Activities = append(s.report.Activities, ActivityReport{name, elapsed.Seconds(), latencies.ComputePercentiles()})
	return nil
}
