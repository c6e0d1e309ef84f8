package client

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

func TestTimerDoesNotWaitForAllQueuedCalls(t *testing.T) {
	const callCount = 1000
	c := connectClient(t, startMockGateway(t, nil))
	var calls sync.WaitGroup
	var startedCount, finishedCount atomic.Int32
	var hasTimerRun atomic.Bool
	c.mutex.Lock()
	for range callCount {
		calls.Go(func() {
			startedCount.Add(1)
			c.beginUpdate()
			defer c.endUpdate()
			if finishedCount.Add(1); !hasTimerRun.Load() {
				time.Sleep(time.Millisecond)
			}
		})
	}
	for startedCount.Load() < callCount {
		runtime.Gosched()
	}
	for c.mutex.Unlock(); finishedCount.Load() < 10; { // The mutex then passes strictly in order of arrival.
		time.Sleep(time.Millisecond)
	}
	c.handleTimer()
	precedingCount := finishedCount.Load()
	hasTimerRun.Store(true)
	calls.Wait()
	require.Less(t, int(precedingCount), callCount*9/10)
}

func TestReaderRunsNoCallbackBehindManyQueuedCalls(t *testing.T) {
	c := connectClient(t, startMockGateway(t, nil))
	readerDone, isReaderFree := make(chan struct{}), make(chan bool, 1)
	c.queuedCallCount.Add(longCallQueueLength)
	c.mutex.Lock()
	c.core.QueueCompletion(clientcore.HandlerFunc(func(error) {
		select {
		case <-readerDone:
			isReaderFree <- true
		case <-time.After(time.Minute):
			isReaderFree <- false
		}
	}), nil)
	c.finishReceive()
	c.mutex.Unlock()
	close(readerDone)
	require.True(t, <-isReaderFree)
}
