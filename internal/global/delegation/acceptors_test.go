package delegation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

func TestRegionSelectsItsAcceptors(t *testing.T) {
	for _, test := range []struct {
		groupSizes    []int
		expectedNodes string
	}{
		{nil, "[v1 v2 v3]"},
		{[]int{5}, "[a0 a1 a2 a3 a4]"},
		{[]int{5, 3}, "[a0 a1 a2 b0 b1 b2 v1]"},
		{[]int{3, 1}, "[a0 a1 a2 b0 v1]"},
		{[]int{3, 3, 3, 3}, "[a0 a1 a2 b0 b1 b2 c0 c1 c2]"},
	} {
		current := &meridianv1.Directory{Voters: []*meridianv1.Voter{{Node: "v1"}, {Node: "v2"}, {Node: "v3"}}}
		for groupIndex, size := range test.groupSizes {
			group := &meridianv1.Group{Name: string(rune('a' + groupIndex)), Members: &meridianv1.GroupMembers{}}
			for i := range size {
				group.Members.Nodes = append(group.Members.Nodes, fmt.Sprint(group.Name, i))
			}
			current.Groups = append(current.Groups, group)
		}
		var nodes []string
		for _, selected := range selectAcceptors(current, "") {
			nodes = append(nodes, selected.Node)
		}
		require.Equal(t, test.expectedNodes, fmt.Sprint(nodes))
	}
}

func (f *fixture) reportMembers(group string, members *meridianv1.GroupMembers) {
	report := f.replicas[group].BuildReport(f.now)
	report.Members = members
	f.reports.Record(getReplicaID(group), report, f.now)
}

func TestSwitchFromVotersToReplicasIsOneChangeOfTerms(t *testing.T) {
	f := newFixture(t)
	f.useVoterTerms()
	for _, group := range f.state.Directory.Groups {
		f.reportMembers(group.Name, &meridianv1.GroupMembers{Nodes: []string{group.Name}, Index: 2})
	}
	f.runFor(ReportInterval)
	require.Len(t, f.findAnyPeerLease("a").PreviousTerms.Voters, 5)
	f.requireTransitionAfter(promiseDuration, func() bool { return f.findAnyPeerLease("a").PreviousTerms == nil })

	f.reportMembers("b", &meridianv1.GroupMembers{Nodes: []string{"earlier"}, Index: 1})
	f.reportMembers("c", &meridianv1.GroupMembers{Nodes: []string{"unregistered"}, LogId: 7, Index: 3})
	f.runFor(time.Second)
	require.EqualValues(t, 2, f.findAnyPeerLease("a").Epoch)
	require.Len(t, f.findAnyPeerLease("a").Terms.Regions, 5)
}

func TestGroupRemovalWaitsForThePreviousOne(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"d", "e"} {
		f.requireAdminSuccess(fmt.Sprintf(`move_namespace {name: %q region: "a"}`, name))
		f.releaseOwnership(name)
	}
	f.requireAdminSuccess(`remove_group {name: "e"}`)
	require.Positive(t, f.callAdmin(`remove_group {name: "d"}`).RetryAfter)
	f.runFor(promiseDuration + time.Second)
	f.requireAdminSuccess(`remove_group {name: "d"}`)
}

func (f *fixture) completeGroupRemoval(name string) {
	f.requireAdminSuccess(fmt.Sprintf(`remove_group {name: %q}`, name))
	for deadline := f.now.Add(2 * time.Minute); f.findGroup(name) != nil; f.runFor(ReportInterval) {
		require.Less(f.t, f.now, deadline)
	}
}

func TestTakeoverDuringAGroupRemoval(t *testing.T) {
	for name, isDestroyed := range map[string]bool{"running group": false, "attested group": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireAdminSuccess(`move_namespace {name: "e" region: "b"}`)
			f.releaseOwnership("e")
			if isDestroyed {
				f.unresponsiveNodes, f.stoppedGroups = []string{"e"}, []string{"e"}
				f.requireAdminSuccess(`attest_destroyed {region: "e"}`)
			}
			f.requireAdminSuccess(`remove_group {name: "e"}`)
			f.unresponsiveNodes, f.stoppedGroups = append(f.unresponsiveNodes, "a"), append(f.stoppedGroups, "a")
			f.runFor(2 * promiseDuration)
			require.NotEqual(t, "a", f.findNamespace("a").Group)
			require.Nil(t, f.findGroup("e"))
		})
	}
}

func TestRemovedGroupIsListedWhileTermsNameIt(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "e" region: "b"}`)
	f.releaseOwnership("e")
	f.requireAdminSuccess(`remove_group {name: "e"}`)
	require.True(t, f.findGroup("e").GetRemoving())
	require.NotNil(t, f.callAdmin(`move_namespace {name: "a" group: "e"}`))
	require.NotNil(t, f.callAdmin(`create_namespace {name: "new" region: "e"}`))
	require.Positive(t, f.callAdmin(`add_group {name: "e" region: "e"}`).RetryAfter)
	f.requireTransitionAfter(promiseDuration, func() bool { return f.findGroup("e") == nil })
	require.False(t, quorum.IsNamed(f.state.Directory, getReplicaID("e")))
}

func TestRebuiltVoterIsReinstatedAfterItsAttestationHasServed(t *testing.T) {
	f := newFixture(t)
	f.unresponsiveNodes = []string{"w2"}
	f.requireAdminSuccess(`attest_destroyed {voter: "w1"}`)
	f.requireAdminSuccess(`attest_destroyed {voter: "w2"}`)
	f.restartVoter("w1")
	f.requireTransitionAfter(promiseDuration, func() bool { return !f.state.findVoter("w1").Destroyed })
	f.runFor(2 * promiseDuration)
	require.Equal(t, []string{"w1"}, f.state.findLease(LeaseID{"a", policyMajority}).Terms.Voters)
	require.False(t, quorum.IsNamed(f.state.Directory, quorum.AcceptorID{Node: "w2"}))
}

func TestLongestDurationFallsAfterPinnedOwnersHaveAppliedTheShorterOne(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "p" region: "e" policy: POLICY_PINNED}`)
	f.requireAdminSuccess(`set_duration {duration_ms: 36000}`)
	f.runFor(time.Second)
	f.unresponsiveNodes = []string{"e"}
	f.requireAdminSuccess(`set_duration {duration_ms: 9000}`)
	f.runFor(2 * time.Minute)
	f.unresponsiveNodes = nil
	f.requireTransitionAfter(4*promiseDuration, func() bool { return f.state.Directory.LongestDurationMs == 9000 })

	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	f.releaseOwnership("a")
	f.stoppedGroups = []string{"b"}
	f.requireTakeoverAfterPromise("a")
}

func TestVoterIsReinstatedAfterAnEntryThatChangesNoPromise(t *testing.T) {
	f := newFixture(t)
	f.unresponsiveNodes = []string{"a", "b", "c", "d"}
	f.requireAdminSuccess(`attest_destroyed {voter: "w1"}`)
	f.restartVoter("w1")
	f.runFor(2 * promiseDuration)
	f.unresponsiveNodes = nil
	f.runFor(time.Second)
	require.False(t, f.state.findVoter("w1").Destroyed)
}

// Group e goes on renewing under the longer duration, and is removed while the
// holders that it has transferred may still have such deadlines.
func TestLongestDurationOutlastsTheGrantsOfARemovedGroup(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`set_duration {duration_ms: 36000}`)
	f.runFor(2 * promiseDuration)
	longRequest := f.newLeaseRequest(f.findGroup("e"))
	f.unresponsiveNodes = []string{"d", "e"}
	f.requireAdminSuccess(`set_duration {duration_ms: 9000}`)
	f.runFor(2 * time.Minute)
	for _, node := range f.unresponsiveNodes {
		require.NotEmpty(t, f.replicas[node].Acknowledge(longRequest, f.now))
	}
	f.unresponsiveNodes = nil
	f.runFor(2 * ReportInterval)
	f.requireAdminSuccess(`move_namespace {name: "e" region: "a"}`)
	f.releaseOwnership("e")
	f.completeGroupRemoval("e")
	f.requireTransitionAfter(4*promiseDuration, func() bool { return f.state.Directory.LongestDurationMs == 9000 })
}

// The old replica of e is cut off together with region a, whose lease it can still renew.
func TestSuccessorOfAGroupConfirmsNothingForItsPredecessor(t *testing.T) {
	for name, replaceGroup := range map[string]func(*fixture){
		"initialized again": func(f *fixture) { require.Nil(f.t, f.commitAction(f.newRegistration("e", 2, 0, 0))) },
		"removed and added": func(f *fixture) {
			f.state.Version = deferredRemovalVersion - 1 // Later versions reject the addition.
			f.requireAdminSuccess(`remove_group {name: "e"}`)
			f.requireAdminSuccess(`add_group {name: "e" region: "e"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.Nil(t, f.commitAction(f.newRegistration("e", 1, 0, 0)))
			f.requireAdminSuccess(`move_namespace {name: "e" region: "b"}`)
			f.releaseOwnership("e")
			f.unresponsiveNodes, f.stoppedGroups = []string{"a"}, []string{"a"}
			replaceGroup(f)
			f.restartReplica("e", f.state.Directory)
			f.runFor(4 * promiseDuration)
			require.Equal(t, "a", f.findNamespace("a").Group)

			f.requireAdminSuccess(`attest_destroyed {region: "a"}`)
			f.runFor(3 * promiseDuration)
			require.NotEqual(t, "a", f.findNamespace("a").Group)
		})
	}
}

func TestGroupRemovalWaitsIfTheTermsCouldNeitherChangeNorBeRenewed(t *testing.T) {
	f := newStartingFixture(t, "a", "b")
	f.runFor(2 * promiseDuration)
	f.requireAdminSuccess(`move_namespace {name: "b" region: "a" policy: POLICY_ANY_PEER}`)
	f.releaseOwnership("b")
	f.requireAdminSuccess(`set_duration {duration_ms: 4000}`)
	require.NotNil(t, f.callAdmin(`remove_group {name: "b"}`))
	f.runFor(promiseDuration + time.Second)
	f.requireAdminSuccess(`remove_group {name: "b"}`)
}

func TestRegionAcknowledgesWithAMajorityOfEachGroupOrWithoutOneGroup(t *testing.T) {
	current := &meridianv1.Directory{Version: acceptorWeightVersion, Voters: []*meridianv1.Voter{{Node: "v"}}, Groups: []*meridianv1.Group{
		{Name: "a", Members: &meridianv1.GroupMembers{Nodes: []string{"a0", "a1", "a2", "a3", "a4"}}},
		{Name: "b", Members: &meridianv1.GroupMembers{Nodes: []string{"b0", "b1", "b2"}}},
	}}
	set := quorum.ListSets(&meridianv1.LeaseTerms{Regions: selectAcceptorSets(current)})[0]
	isBlockedWithout := func(nodes ...string) bool {
		return set.IntersectsEveryMajority(func(id quorum.AcceptorID) bool { return slices.Contains(nodes, id.Node) })
	}
	require.False(t, isBlockedWithout("a0", "a1", "b1", "v"))
	require.False(t, isBlockedWithout("a0", "a1", "a2", "a3", "a4"))
	require.False(t, isBlockedWithout("b0", "b1", "b2"))
	require.True(t, isBlockedWithout("a0", "a1", "a2", "b0", "b1"))
}

func TestOneOfTwoRegionsCanBeRemoved(t *testing.T) {
	f := newStartingFixture(t, "a", "b")
	f.members = []string{"a", "b"}
	f.runFor(2 * promiseDuration)
	f.requireAdminSuccess(`delete_namespace {name: "b"}`)
	f.releaseOwnership("b")
	f.completeGroupRemoval("b")

	f.requireAdminSuccess(`delete_namespace {name: "a"}`)
	f.releaseOwnership("a")
	require.NotNil(t, f.callAdmin(`remove_group {name: "a"}`))
}
