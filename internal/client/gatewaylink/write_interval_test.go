package gatewaylink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// spacedCore has a given write interval, and counts the writes.
type spacedCore struct {
	*clientcore.Core
	interval   time.Duration
	writeCount int
}

func (c *spacedCore) GetWriteInterval() time.Duration { return c.interval }

func (c *spacedCore) TakeOutput(spare []byte) []byte {
	c.writeCount++
	return c.Core.TakeOutput(spare)
}

func TestWriterJoinsTheRequestsOfAWriteInterval(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l, core := f.connect(), &spacedCore{interval: 10 * time.Millisecond}
		updateLink(l, func() { core.Core, l.core = l.core.(*clientcore.Core), core })
		sendRequest := func() {
			updateLink(l, func() {
				core.SendPing()
				l.Flush()
			})
		}
		requireWrites := func(expectedCount int, hasOutput bool) {
			updateLink(l, func() {})
			var state []any
			updateLink(l, func() { state = []any{core.writeCount, core.HasOutput()} })
			require.Equal(f.t, []any{expectedCount, hasOutput}, state)
		}
		time.Sleep(core.interval)
		for range 32 {
			sendRequest()
			time.Sleep(3 * time.Millisecond)
		}
		requireWrites(10, true)
		time.Sleep(5 * time.Millisecond)
		requireWrites(11, false)

		sendRequest()
		requireWrites(11, true)
		updateLink(l, func() { core.interval = 0 })
		sendRequest()
		requireWrites(12, false)
	})
}
