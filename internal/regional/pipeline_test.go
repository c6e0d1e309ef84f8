package regional

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPipelineDepthDependsOnEntrySize(t *testing.T) {
	var p pipeline
	fillPipeline := func(entrySize int) (entryCount int) {
		for ; p.admitsEntry(entrySize); entryCount++ {
			p.addEntry(pipelineEntry{size: entrySize, hasReclaim: p.admitsReclaim(entrySize)})
		}
		return entryCount
	}
	for _, test := range []struct{ entrySize, expectedCount, expectedReclaimCount int }{
		{0, 1, 1},
		{100, maxPipelineEntries, maxReclaimEntries},
		{maxPipelineSize / 8, 8, maxReclaimEntries},
	} {
		require.Equal(t, test.expectedCount, fillPipeline(test.entrySize), test)
		require.Equal(t, test.expectedReclaimCount, p.reclaimCount, test)
		p.removeOldestEntry()
		require.Equal(t, 1, fillPipeline(test.entrySize), test)

		require.Equal(t, maxFullEntries, fillPipeline(fullEntrySize), "partial entries must not displace full ones")
		require.Equal(t, test.expectedReclaimCount+maxFullEntries, p.reclaimCount, test)
		for len(p.entries) > 0 {
			p.removeOldestEntry()
		}
	}
}
