package gatewaylink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

func TestQuickerAnswerDoesNotEndABusyPeriod(t *testing.T) {
	var health liveness
	now := clock.Instant(time.Hour)
	answerPing := func(delay time.Duration) (timeout time.Duration) {
		health.startPing(now, true)
		timeout, now = health.deadline.Sub(now), now.Add(delay)
		health.recordReceive(now, true, false)
		return timeout
	}
	require.Equal(t, standbyPingTimeout, answerPing(400*time.Millisecond))
	require.Equal(t, 800*time.Millisecond, answerPing(100*time.Millisecond))
	require.Equal(t, 800*time.Millisecond, answerPing(0))
	now = now.Add(busyDuration)
	require.Equal(t, standbyPingTimeout, answerPing(100*time.Millisecond))
	require.Equal(t, 200*time.Millisecond, answerPing(0))
}

func TestDeadlineCoversTheRepeatOfOutputThatTheWriterSends(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.connect()
		var delay time.Duration
		updateLink(l, func() {
			l.core.SendPing()
			l.HandOffOutput()
			delay = l.Flush().Sub(l.core.Now())
		})
		require.LessOrEqual(t, delay, multipath.RepeatDelay)
	})
}
