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
func (n *adoptingNode) pushGroupChange(current *meridianv1.Directory, edit func(*meridianv1.Group)) *meridianv1.Directory {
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
	n, current := startAdoptingNode(t)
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
	n, current := startAdoptingNode(t)
	n.pushGroupChange(current, func(group *meridianv1.Group) { group.HistoryId++ })
	require.Zero(t, n.replica.getHistoryAge(n.now))
}

func TestGroupStaysWithinOneChangeOfItsRecordedVoters(t *testing.T) {
	n, current := startAdoptingNode(t)
	for changeCount, recorded := range [][]string{{"a"}, {"a", "b"}, {"a", "b", "c"}} {
		current = n.pushGroupChange(current, func(group *meridianv1.Group) { group.Members = &meridianv1.GroupMembers{Nodes: recorded, Index: 1000} })
		require.Equal(t, changeCount == 0, n.replica.mayChangeVoters("z"))
		require.Equal(t, changeCount <= 1, n.replica.getLeaseRemainder(meridianv1.Policy_POLICY_PINNED, n.now) > 0)
		require.Equal(t, changeCount <= 1, n.replica.mayReportRecovery())
		require.EqualValues(t, 1001, n.replica.describeMembers().Index)
	}
}

func TestFencingRoundCountsEarlierTimeOnlyWhileTheGroupWasUnregistered(t *testing.T) {
	for registeredHistoryID, isUnregistered := range []bool{false, true} {
		n, current := startAdoptingNode(t)
		current = n.pushGroupChange(current, func(group *meridianv1.Group) { group.HistoryId = uint64(registeredHistoryID) })
		n.now = n.now.Add(time.Hour)
		current = current.CloneVT()
		current.Recovery = &meridianv1.Recovery{Id: 7}
		n.pushGroupChange(current, func(*meridianv1.Group) {})
		require.Equal(t, isUnregistered, n.replica.describeRecoveryFence(n.now).AgeMs > clock.ToMilliseconds(time.Minute))
	}
}

func TestUnregisteredGroupOnlyRegainsItsRecordedVoters(t *testing.T) {
	n, current := startAdoptingNode(t)
	n.pushGroupChange(current, func(group *meridianv1.Group) {
		group.HistoryId, group.Members = 1, &meridianv1.GroupMembers{Nodes: []string{"a", "b"}}
	})
	for node, isAllowed := range map[string]bool{"a": false, "b": true, "z": false} {
		require.Equal(t, isAllowed, n.replica.mayChangeVoters(node), node)
	}
}

func TestHistoryWithoutItsRecordedMajorityNeitherAgesNorReportsMembers(t *testing.T) {
	n, current := startAdoptingNode(t)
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
