package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

func TestSaturatingGenerationFinishesOnlyItsFirstRecovery(t *testing.T) {
	for _, isFirstStart := range []bool{true, false} {
		c := newCluster(t)
		c.config.Generation = 50
		for _, name := range c.config.ListVoters() {
			fs := vfs.NewMemory()
			require.NoError(t, Initialize(fs, c.config, c.config.FindNode(name), nil, false))
			if !isFirstStart {
				fs.SetMarkers(vfs.MemoryMarkers{})
			}
			c.nodes[name].startVoter(fs)
		}
		c.runUntil(time.Minute, func() bool { return c.findLeader() != nil && c.findLeader().voter.Directory().GetLogId() != 0 })
		for range 120 {
			c.reportRecovery()
			c.runFor(time.Second)
		}
		require.Equal(t, isFirstStart, c.findLeader().voter.Directory().Recovery == nil)
	}
}
