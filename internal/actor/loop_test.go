package actor

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// countingActor has no synchronization, so the race detector reports overlapping passes.
type countingActor struct{ receivedCount, flushedCount, flushCount, tickCount int }

func (a *countingActor) Receive(*peerpb.Envelope) { a.receivedCount++ }
func (a *countingActor) Tick()                    { a.tickCount++ }
func (a *countingActor) Flush()                   { a.flushedCount, a.flushCount = a.receivedCount, a.flushCount+1 }

// newTestLoop returns a loop whose ticker never wakes it.
func newTestLoop() *Loop {
	return NewLoop(LoopOptions{Config: func() *config.Config { return &config.Config{} }, Fail: func(error) {}, FlushOutput: func() {}, Ticker: &Ticker{startedAt: time.Now()}})
}

// startLoop returns once loop is idle. synctest fails the test if Run never returns.
func startLoop(t *testing.T, loop *Loop) (*countingActor, context.CancelFunc) {
	counter := &countingActor{}
	ctx, cancel := context.WithCancel(t.Context())
	go loop.Run(ctx, counter)
	synctest.Wait()
	return counter, cancel
}

func TestConcurrentInputIsSerializedAndFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount, messageCount = 8, 500
		loop := newTestLoop()
		counter, _ := startLoop(t, loop)
		var senders sync.WaitGroup
		for range senderCount {
			senders.Go(func() {
				for range messageCount {
					loop.Deliver(&peerpb.Envelope{})
				}
			})
		}
		senders.Wait()
		synctest.Wait()
		require.Equal(t, senderCount*messageCount, counter.flushedCount)
	})
}

func TestLoopWithInputTicksWithoutItsTicker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		counter, _ := startLoop(t, loop)
		for range 6 {
			time.Sleep(TickInterval / 2)
			loop.Deliver(&peerpb.Envelope{})
		}
		require.Equal(t, 3, counter.tickCount)
	})
}

func TestBlockedTickDoesNotStopTheTicksOfAnotherLoop(t *testing.T) {
	const loopCount = 2
	ticker, err := StartTicker(t.Context())
	require.NoError(t, err)
	var running, unticked sync.WaitGroup
	unticked.Add(loopCount)
	for range loopCount {
		ctx, cancel := context.WithCancel(t.Context())
		loop := newTestLoop()
		loop.options.Ticker = ticker
		waitForOtherTick := sync.OnceFunc(func() {
			unticked.Done()
			unticked.Wait()
			cancel()
		})
		running.Go(func() { loop.Run(ctx, &tickingActor{onTick: waitForOtherTick}) })
	}
	running.Wait()
}

type tickingActor struct {
	countingActor
	onTick func()
}

func (a *tickingActor) Tick() { a.onTick() }

func TestFullMailboxDropsMessagesButNoCallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, wasCalled := newTestLoop(), false
		for range maxMailboxLength + 1 {
			loop.Deliver(&peerpb.Envelope{})
		}
		loop.Post(func() { wasCalled = true })
		counter, _ := startLoop(t, loop)
		require.Equal(t, maxMailboxLength, counter.receivedCount)
		require.True(t, wasCalled)
	})
}

func TestFailedActorGetsNoInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		counter, _ := startLoop(t, loop)
		loop.Post(func() { loop.RunInBackground(func() error { return errors.New("sync failed") }, loop.Fail) })
		synctest.Wait()
		loop.Deliver(&peerpb.Envelope{})
		require.Zero(t, counter.receivedCount)
	})
}

func TestRunEndsWhileAnotherGoroutineHasTheActor(t *testing.T) {
	for name, runPass := range map[string]func(loop *Loop, stopLoop func()){
		"during the pass": (*Loop).Post,
		"between the claim and the pass": func(loop *Loop, stopLoop func()) {
			loop.claimActor(func() {})
			stopLoop()
			loop.runPass()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				loop := newTestLoop()
				counter, cancel := startLoop(t, loop)
				runPass(loop, func() { cancel(); synctest.Wait() })
				loop.Deliver(&peerpb.Envelope{})
				require.Zero(t, counter.receivedCount)
			})
		})
	}
}

func TestPanicEndsTheProcessEvenIfTheCallerRecovers(t *testing.T) {
	const childVariable = "MERIDIAN_TEST_ACTOR_PANIC"
	if os.Getenv(childVariable) != "" {
		loop := newTestLoop()
		loop.isBusy = false
		defer func() { _ = recover() }() // As net/http does for a handler.
		loop.Post(func() { panic("violated invariant") })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "panic: violated invariant")
}

// A replica that failed to apply an entry must not save a snapshot that covers it.
func TestFailedActorStartsNoBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, wasCalled := newTestLoop(), false
		startLoop(t, loop)
		loop.Post(func() {
			loop.Fail(errors.New("unknown format version"))
			loop.RunInBackground(func() error { wasCalled = true; return nil }, func(error) {})
		})
		synctest.Wait()
		require.False(t, wasCalled)
	})
}

func TestEarliestScheduledFlushRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		counter, _ := startLoop(t, loop)
		for _, delays := range [][]time.Duration{{2, 5}, {5, 2}, {2}} {
			loop.Post(func() {
				for _, delay := range delays {
					loop.ScheduleFlush(delay * time.Millisecond)
				}
			})
			var previousCount int
			loop.Post(func() { previousCount = counter.flushCount + 1 })
			time.Sleep(2 * time.Millisecond)
			synctest.Wait()
			require.Equal(t, previousCount+1, counter.flushCount, delays)
		}
	})
}

func TestForwardedEnvelopeIsReceivedAfterTheSendersPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, recipients := newTestLoop(), []*Loop{newTestLoop(), newTestLoop()}
		own, _ := startLoop(t, sender)
		first, _ := startLoop(t, recipients[0])
		second, _ := startLoop(t, recipients[1])
		sender.Post(func() {
			for _, recipient := range append(recipients, sender, recipients[0]) {
				sender.Forward(recipient, &peerpb.Envelope{})
			}
			require.Zero(t, first.receivedCount)
		})
		require.Equal(t, 1, second.flushedCount, "the last recipient needs no other goroutine")
		synctest.Wait()
		require.Equal(t, []int{2, 1}, []int{first.flushedCount, own.flushedCount})
	})
}

// echoActor returns each envelope to its peer until isDone is set.
type echoActor struct {
	countingActor
	own, peer *Loop
	isDone    *atomic.Bool
}

func (a *echoActor) Receive(envelope *peerpb.Envelope) {
	if !a.isDone.Load() {
		a.own.Forward(a.peer, envelope)
	}
}

func TestActorsThatAnswerEachOtherReleaseTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDone atomic.Bool
		first, second := newTestLoop(), newTestLoop()
		go first.Run(t.Context(), &echoActor{own: first, peer: second, isDone: &isDone})
		go second.Run(t.Context(), &echoActor{own: second, peer: first, isDone: &isDone})
		synctest.Wait()
		first.Deliver(&peerpb.Envelope{}) // It would otherwise never return.
		isDone.Store(true)
	})
}

func TestYieldReleasesOutputWithinThePass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, recipient, outputFlushCount := newTestLoop(), newTestLoop(), 0
		startLoop(t, sender)
		counter, _ := startLoop(t, recipient)
		sender.options.FlushOutput = func() { outputFlushCount++ }
		sender.Post(func() {
			sender.Forward(recipient, &peerpb.Envelope{})
			sender.Yield()
			synctest.Wait()
			require.Equal(t, []int{1, 1}, []int{outputFlushCount, counter.flushedCount})
		})
		require.Equal(t, 2, outputFlushCount)
	})
}

func TestLoopIsSaturatedOnlyWhileItsPassesFollowEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		startLoop(t, loop)
		var results []bool
		runLongPass := func() {
			time.Sleep(saturationTime / 2)
			results = append(results, loop.IsSaturated())
		}
		loop.Post(func() {
			runLongPass()
			loop.Post(runLongPass)
		})
		time.Sleep(2 * saturationTime)
		loop.Post(runLongPass)
		require.Equal(t, []bool{false, true, false}, results)
	})
}

func TestEnqueueDoesNotWaitForThePass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, hasReturned := newTestLoop(), make(chan struct{})
		counter, _ := startLoop(t, loop)
		loop.options.FlushOutput = func() { <-hasReturned }
		loop.Enqueue(&peerpb.Envelope{})
		close(hasReturned)
		synctest.Wait()
		require.Equal(t, 1, counter.flushedCount)
	})
}
