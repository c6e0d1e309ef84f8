package actor

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedJobDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 2 * maxIdleWorkers
		pool := workerPool{jobs: make(chan func())}
		var finishedCount atomic.Int32
		startJobs := func() {
			for range jobCount {
				pool.startJob(func() { time.Sleep(time.Second); finishedCount.Add(1) })
			}
		}
		startJobs()
		time.Sleep(time.Second)
		synctest.Wait()
		require.EqualValues(t, jobCount, finishedCount.Load())
		require.EqualValues(t, maxIdleWorkers, pool.idleCount.Load())

		startJobs()
		startedAt := time.Now()
		pool.stop()
		require.Equal(t, time.Second, time.Since(startedAt))
		require.EqualValues(t, 2*jobCount, finishedCount.Load())
	})
}
