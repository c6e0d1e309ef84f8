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
		go loop.Post(func() { time.Sleep(passTickCount*TickInterval + time.Millisecond) })
		for range 3 * passTickCount {
			time.Sleep(TickInterval)
			loop.reportLongPass()
		}
		require.Equal(t, passTickCount-longPassTickCount+1, reportCount)
	})
}
