package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestMarkerExpiresOnTheClockOfItsMachine(t *testing.T) {
	for _, offset := range []time.Duration{-10 * time.Second, 10 * time.Second} {
		for downtime, isValid := range map[time.Duration]bool{protocol.MaxValidity - time.Second: true, protocol.MaxValidity: false} {
			g, leader, _ := startGroup(t)
			leader.member.marker.memory.(*vfs.MemoryMarker).Offset = offset
			g.now = g.now.Add(downtime + offset)
			leader.restartMember()
			require.Equal(t, isValid, leader.member.marker.value.Incarnation != 0, "offset %s, downtime %s", offset, downtime)
		}
	}
}
