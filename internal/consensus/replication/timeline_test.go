package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/vfs"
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

// startRestoredGroup returns a group that has committed "new" after a restore, and the
// disk that its member c had before, after timelineCount timelines.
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

// The abandoned timeline has a lower number for some counts, and a higher one for others.
func TestDiskFromAnAbandonedTimelineIsReplacedAndLeavesTheHistoryProven(t *testing.T) {
	for timelineCount := 1; timelineCount <= 4; timelineCount++ {
		g, replacedDisk := startRestoredGroup(t, timelineCount)
		node := g.nodes["c"]
		node.isIsolated = true
		g.waitForLeader()
		node.isIsolated = false
		node.rebootMember(replacedDisk)
		require.True(t, g.waitForLeader().member.IsHistoryProven())
		require.Equal(t, "new", node.state)

		node.restartMember()
		g.waitForLeader().commit("er")
		g.runFor(time.Second)
		require.Equal(t, "newer", node.state)
	}
}

// restoreWithoutLeader returns a group in which two members have returned to images and
// committed "new". absent is isolated, keeps its marker, and led a later timeline than the images have.
func restoreWithoutLeader(t *testing.T, seed uint64, isPaused bool) (g *testGroup, absent *testNode) {
	g, _, _ = startGroup(t)
	g.random = rand.New(rand.NewPCG(seed, 0))
	images := g.copyDisks()
	for range 2 {
		g.startTimeline(g.copyDisks(), "old")
	}
	absent = g.waitForLeader()
	absent.isIsolated, absent.isPaused = true, isPaused
	restoredNames := slices.DeleteFunc(slices.Clone(testNodeNames), func(name string) bool { return name == absent.name })
	for _, name := range restoredNames {
		g.nodes[name].rebootMember(images[name])
	}
	g.attestStopped(absent)
	leader := g.waitForLeader()
	leader.commit("new")
	leader.member.MarkHistoryHandled()
	g.runFor(time.Second)
	return g, absent
}

func TestMemberThatMissedARestoreLosesNoEntryOfAProvenHistory(t *testing.T) {
	for seed := range uint64(14) {
		for _, fault := range []string{"isolated", "restarted", "paused", "returns during a reboot"} {
			t.Run(fmt.Sprintf("%s with seed %d", fault, seed), func(t *testing.T) {
				g, absent := restoreWithoutLeader(t, seed, fault == "paused")
				switch fault {
				case "restarted":
					absent.restartMember()
				case "returns during a reboot":
					leader := g.waitForLeader()
					leader.rebootMember(leader.fs)
				}
				absent.isIsolated, absent.isPaused = false, false
				g.runFor(5 * time.Second)
				leader := g.waitForLeader()
				require.True(t, leader.state == "new" || !leader.member.IsHistoryProven(), "proven with the state %q", leader.state)
				for _, node := range g.nodes {
					require.True(t, node.state == leader.state, "%s has the state %q, and its leader has %q", node.name, node.state, leader.state)
				}
			})
		}
	}
}

func TestOneDiskFromAnEarlierTimelineLeavesTheHistoryProven(t *testing.T) {
	g, _, _ := startGroup(t)
	images := g.copyDisks()
	g.startTimeline(images, "x")
	for _, restored := range testNodeNames {
		for _, node := range testNodeNames {
			g.nodes[node].restartMember()
		}
		g.nodes[restored].rebootMember(images[restored])
		require.True(t, g.waitForLeader().member.IsHistoryProven())
	}
}
