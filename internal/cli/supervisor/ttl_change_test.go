package supervisor

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Each TTL's margin exceeds the time until the previous deadline.
func TestRaisedTTLArrivesWithItsDeadline(t *testing.T) {
	lease, changes := &fakeLease{ctx: t.Context()}, make(chan time.Duration)
	reader, instructions, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	self, err := os.FindProcess(os.Getpid())
	require.NoError(t, err)
	events := make(chan event)
	go func() {
		defer instructions.Close()
		superviseWatchdog(Options{Lease: lease, TTL: testTTL, TTLChanges: changes}, self, callerGroup{}, &witness{}, instructions, events)
	}()
	for _, ttl := range []time.Duration{time.Minute, time.Hour, 100 * time.Hour} {
		lease.deadline.Store(int64(clock.Now().Add(ttl)))
		changes <- ttl
	}
	close(events)
	var received instruction
	for decoder := json.NewDecoder(reader); decoder.Decode(&received) == nil; {
		require.True(t, received.TTL == testTTL || received.getTerminationTime() > clock.Now(), "TTL %s", received.TTL)
	}
	require.Equal(t, 100*time.Hour, received.TTL)
}
