package actor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongPassIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const passTickCount = 5
		loop, reportCount := newTestLoop(), 0
		loop.options.OnLongPass = func() { reportCount++ }
		startLoop(t, loop)
		go loop.Post(func() {
			for startedAt := time.Now(); time.Since(startedAt) <= passTickCount*TickInterval; time.Sleep(time.Millisecond) {
				loop.Now()
			}
		})
		for range 3 * passTickCount {
			time.Sleep(TickInterval)
			loop.reportLongPass()
		}
		require.Equal(t, passTickCount-longPassTickCount+1, reportCount)
	})
}

func TestPassWithoutProgressIsNotReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const passTickCount = 20
		loop := newTestLoop()
		loop.options.OnLongPass = func() { t.Error("a blocked pass is reported") }
		startLoop(t, loop)
		go loop.Post(func() { time.Sleep(passTickCount * TickInterval) })
		for range passTickCount {
			time.Sleep(TickInterval)
			loop.reportLongPass()
		}
	})
}
