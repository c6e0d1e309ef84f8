package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/vfs"
)

func (g *testGroup) copyDisks() map[string]*vfs.Memory {
	images := map[string]*vfs.Memory{}
	for name, node := range g.nodes {
		images[name] = node.fs.Clone()
	}
	return images
}

// startTimeline reboots every member from its image, and commits data.
func (g *testGroup) startTimeline(images map[string]*vfs.Memory, data string) {
	for _, name := range testNodeNames {
		g.nodes[name].rebootMember(images[name])
	}
	leader := g.waitForLeader()
	leader.commit(data)
	leader.member.MarkHistoryHandled()
	g.runFor(time.Second)
}

// startRestoredGroup returns a group that has committed "new" in timeline 1, and the
// disk that its member c had before that restore, in timeline timelineCount.
func startRestoredGroup(t *testing.T, timelineCount int) (g *testGroup, replacedDisk *vfs.Memory) {
	g, _, _ = startGroup(t)
	images := g.copyDisks()
	for range timelineCount {
		g.startTimeline(g.copyDisks(), "old")
	}
	replacedDisk = g.nodes["c"].fs.Clone()
	g.startTimeline(images, "new")
	return g, replacedDisk
}

func TestDiskFromAnotherUseOfATimelineStopsItsNode(t *testing.T) {
	g, replacedDisk := startRestoredGroup(t, 1)
	var failures []error
	g.nodes["c"].handleFailure = func(err error) { failures = append(failures, err) }
	g.nodes["c"].rebootMember(replacedDisk)
	leader := g.waitForLeader()
	require.ErrorContains(t, errors.Join(failures...), "different initializations or restores")
	require.True(t, leader.member.IsHistoryProven())
	require.Equal(t, "new", leader.state)
}

func TestDiskFromALaterTimelineLosesNoEntryOfAProvenHistory(t *testing.T) {
	g, replacedDisk := startRestoredGroup(t, 2)
	g.nodes["c"].rebootMember(replacedDisk)
	leader := g.waitForLeader()
	require.True(t, leader.state == "new" || !leader.member.IsHistoryProven(), "proven with the state %q", leader.state)
	for _, node := range g.nodes {
		require.Equal(t, leader.state, node.state)
	}
}
