package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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

func TestDiskFromAnotherUseOfATimelineIsReplacedOnceAMajorityReplies(t *testing.T) {
	g, replacedDisk := startRestoredGroup(t, 1)
	node := g.nodes["c"]
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		return envelope.To != node.name || g.nodes[envelope.From].member.IsLeader()
	}
	node.rebootMember(replacedDisk)
	g.runFor(10 * time.Second)
	require.Len(t, node.member.conflictingTimelineIDs, 1)
	_, err := node.fs.ListDirectory("/store.corrupt")
	require.Error(t, err, "only the leader has replied")

	g.interceptMessage = nil
	leader := g.waitForLeader()
	require.True(t, leader.member.IsHistoryProven())
	require.Equal(t, "new", leader.state)
	require.Equal(t, "new", node.state)
	_, err = node.fs.ListDirectory("/store.corrupt")
	require.NoError(t, err)

	node.restartMember()
	g.waitForLeader().commit("er")
	g.runFor(time.Second)
	require.Equal(t, "newer", node.state)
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
	action := &meridianv1.AdminRequest_AttestDiskCurrent{AttestDiskCurrent: &meridianv1.AttestDiskCurrent{}}
	g.nodes[restoredNames[0]].isIsolated = true // Both attestations then start timeline 1.
	for _, name := range restoredNames {
		g.nodes[name].executeRequest(&meridianv1.AdminRequest{Node: name, Action: action})
	}
	g.nodes[restoredNames[0]].isIsolated = false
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
				restored := g.waitForLeader().member.Membership()
				switch fault {
				case "restarted":
					absent.restartMember()
				case "returns during a reboot":
					leader := g.waitForLeader()
					leader.rebootMember(leader.fs)
				}
				absent.isIsolated, absent.isPaused = false, false
				absent.handleFailure = func(err error) {
					require.ErrorContains(t, err, "different initializations or restores")
					absent.isIsolated = true
				}
				if absent.member.isOtherLineage(restored.Lineage, restored.Timeline) && fault == "returns during a reboot" {
					// The rebooted member counts the conflicting one as missing, and waits for it.
					g.runFor(5 * time.Second)
					for _, node := range g.nodes {
						require.False(t, node.member.IsLeader(), node.name)
					}
					return
				}
				leader := g.waitForLeader()
				require.True(t, leader.state == "new" || !leader.member.IsHistoryProven(), "proven with the state %q", leader.state)
				for _, node := range g.nodes {
					require.True(t, node.isIsolated || node.state == leader.state, "%s has the state %q, and its leader has %q", node.name, node.state, leader.state)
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
