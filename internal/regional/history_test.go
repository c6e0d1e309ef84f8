package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// pushGroupChange publishes the successor of current in which edit has changed the node's group.
func (n *viewTestNode) pushGroupChange(current *meridianv1.Directory, edit func(*meridianv1.Group)) *meridianv1.Directory {
	next := current.CloneVT()
	next.Index++
	edit(next.Groups[0])
	if n.confirmed != nil {
		n.confirmed = next
	}
	n.pushDirectory(next)
	return next
}

func TestSupersededHistoryWaitsAgainForEachRegisteredOne(t *testing.T) {
	n, current := startViewTestNode(t)
	n.confirmed = current
	for range 2 {
		n.now = n.now.Add(time.Hour)
		current = n.pushGroupChange(current, func(group *meridianv1.Group) { group.HistoryId++ })
		age := n.replica.getHistoryAge(n.now)
		require.Positive(t, age)
		require.Less(t, age, clock.ToMilliseconds(time.Minute))
	}
}

func TestHistoryHasNoAgeWithoutAConfirmedDirectory(t *testing.T) {
	n, current := startViewTestNode(t)
	n.pushGroupChange(current, func(group *meridianv1.Group) { group.HistoryId++ })
	require.Zero(t, n.replica.getHistoryAge(n.now))
}

func TestGroupStaysWithinOneChangeOfItsRecordedVoters(t *testing.T) {
	n, current := startViewTestNode(t)
	for changeCount, recorded := range [][]string{{"a"}, {"a", "b"}, {"a", "b", "c"}} {
		current = n.pushGroupChange(current, func(group *meridianv1.Group) { group.Members = &meridianv1.GroupMembers{Nodes: recorded, Index: 1000} })
		require.Equal(t, changeCount == 0, n.replica.mayChangeVoters("z"))
		require.Equal(t, changeCount <= 1, n.replica.getLeaseRemainder(meridianv1.Policy_POLICY_PINNED, n.now) > 0)
		require.Equal(t, changeCount <= 1, n.replica.mayReportRecovery())
		require.EqualValues(t, 1001, n.replica.describeMembers().Index)
	}
}

// measureBarrierRound returns whether the age of a new round includes the 15 s before interrupt.
func measureBarrierRound(t *testing.T, registeredHistoryID uint64, interrupt func(*viewTestNode)) bool {
	n, current := startViewTestNode(t)
	current.Recovery = &meridianv1.Recovery{Id: 6, Verifying: true}
	for range 3 {
		current = n.pushGroupChange(current, func(group *meridianv1.Group) { group.HistoryId = registeredHistoryID })
	}
	interrupt(n)
	current = current.CloneVT()
	current.Recovery = &meridianv1.Recovery{Id: 7}
	n.pushGroupChange(current, func(*meridianv1.Group) {})
	return n.replica.describeRecoveryBarrier(n.now).AgeMs > clock.ToMilliseconds(10*time.Second)
}

func TestBarrierRoundCountsEarlierTimeOnlyWhileTheGroupWasUnregisteredAndBarred(t *testing.T) {
	require.True(t, measureBarrierRound(t, 1, func(*viewTestNode) {}))
	require.False(t, measureBarrierRound(t, 0, func(*viewTestNode) {}), "registered")
	require.False(t, measureBarrierRound(t, 1, func(n *viewTestNode) { n.now = n.now.Add(time.Minute) }), "paused")
	require.False(t, measureBarrierRound(t, 1, func(n *viewTestNode) {
		n.config.Nodes[0].AdditionalGroups = []string{"west"}
	}), "reloaded")
}

func TestUnregisteredGroupOnlyRegainsItsRecordedVoters(t *testing.T) {
	n, current := startViewTestNode(t)
	n.pushGroupChange(current, func(group *meridianv1.Group) {
		group.HistoryId, group.Members = 1, &meridianv1.GroupMembers{Nodes: []string{"a", "b"}}
	})
	for node, isAllowed := range map[string]bool{"a": false, "b": true, "z": false} {
		require.Equal(t, isAllowed, n.replica.mayChangeVoters(node), node)
	}
}

func TestHistoryWithoutItsRecordedMajorityNeitherAgesNorReportsMembers(t *testing.T) {
	n, current := startViewTestNode(t)
	n.confirmed = current
	n.replica.receiveAnnouncement(&peerpb.Envelope{From: n.name, FromRole: meridianv1.Role_ROLE_VOTER})
	n.pushDirectory(current)
	require.NotNil(t, n.reportedMembers)
	current = n.pushGroupChange(current, func(group *meridianv1.Group) {
		group.HistoryId, group.Members = 1, &meridianv1.GroupMembers{Nodes: []string{"a", "b"}}
	})
	n.reportedMembers = nil
	n.pushDirectory(current)
	require.Nil(t, n.reportedMembers)
	require.Zero(t, n.replica.getHistoryAge(n.now))
}
