package delegation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/stretchr/testify/require"
)

func TestTransfer(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	moveID := f.index
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	require.NotNil(t, f.callAdmin(`move_namespace {name: "a" region: "c"}`))
	f.releaseOwnership("a")
	f.requireAdminSuccess(`move_namespace {name: "a" policy: POLICY_PINNED}`)
	f.releaseOwnership("a")

	namespace := f.findNamespace("a")
	require.Equal(t, LeaseID{"b", policyPinned}, getOwnerLease(namespace))
	require.Equal(t, "b", namespace.HomeGroup)
	require.EqualValues(t, 3, namespace.Epoch)
	require.Equal(t, moveID, namespace.TableId, "a change of policy keeps the table")
	require.True(t, namespace.Imported)
}

func TestTransferGuards(t *testing.T) {
	abortMove := func(f *fixture) {
		f.commitAction(&Command_AbortMove{&AbortMoveCommand{Namespace: "a", MoveId: f.index}})
	}
	expireLease := func(f *fixture, group string) {
		f.revokeLease(group)
		f.commitAction(&Command_Expire{&ExpireCommand{Lease: f.getAnyPeerEpoch(group), Renewing: []*RenewingLease{{Group: "a", Policy: policyAnyPeer}}}})
	}
	for name, interruptMove := range map[string]func(*fixture){
		"aborted":             abortMove,
		"source revoked":      func(f *fixture) { f.revokeLease("a") },
		"destination revoked": func(f *fixture) { f.revokeLease("b") },
		"source expired":      func(f *fixture) { expireLease(f, "a") },
		"destination expired": func(f *fixture) { expireLease(f, "b") },
		"started again": func(f *fixture) {
			abortMove(f)
			f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
			delayed := newOwnershipRelease(f.findNamespace("a"))
			interruptMove(f)
			require.NotNil(t, f.commitAction(delayed))
			require.Equal(t, "a", f.findNamespace("a").Group)
		})
	}
}

func TestMoveNeedsBothGroupsRenewing(t *testing.T) {
	f := newFixture(t)
	f.stoppedGroups = []string{"a"}
	f.runFor(5 * time.Second)
	require.Contains(t, f.callAdmin(`move_namespace {name: "a" region: "b"}`).Message, `group "a" is not renewing`)
	require.Contains(t, f.callAdmin(`move_namespace {name: "b" region: "a" policy: POLICY_PINNED}`).Message, `group "a" is not renewing`)
	require.Equal(t, "b", f.findNamespace("b").HomeGroup)

	proposed, _ := f.newAdminCommand(`move_namespace {name: "b" region: "c"}`)
	f.revokeLease("c")
	require.Contains(t, f.commitAction(proposed.Action).Message, "revoked")
}

func TestTransferDelaysTheTakeoverOfItsDestinationInFormat4(t *testing.T) {
	for _, policy := range []string{"POLICY_ANY_PEER", "POLICY_PINNED"} {
		t.Run(policy, func(t *testing.T) {
			f := newFixture(t)
			f.useFormat4()
			f.requireAdminSuccess(`move_namespace {name: "a" region: "b" policy: ` + policy + `}`)
			f.stoppedGroups = []string{"b"}
			f.runFor(3 * time.Second)
			f.releaseOwnership("a")
			if policy == "POLICY_PINNED" {
				f.requireAdminSuccess(`attest_destroyed {region: "b"}`)
			}
			f.requireTakeoverAfterPromise("a")
		})
	}
}

func TestLeaderAbortsMoves(t *testing.T) {
	f := newFixture(t)
	isAborted := func() bool { return f.findNamespace("a").Move == nil }
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	f.changeLeader()
	require.Empty(t, f.planCommands(), "a new leader waits for reports")
	f.requireTransitionAfter(moveTimeout, isAborted)

	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	f.stoppedGroups = []string{"b"}
	f.requireTransitionAfter(directory.GetLeaseTiming(f.state.Directory, policyMajority).GetRenewingPeriod(), isAborted)
	require.EqualValues(t, 1, f.findNamespace("a").Epoch)
	require.Equal(t, "a", f.findNamespace("a").HomeGroup)
}

func TestCopyProgressPostponesTheAbort(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	for range 5 {
		f.runFor(moveTimeout / 2)
		f.coordinator.ObserveCopyProgress("a", f.now)
	}
	f.requireTransitionAfter(moveTimeout, func() bool { return f.findNamespace("a").Move == nil })
}

func TestDeletionEndsOnlyByOwnershipReleaseOrExpiry(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`delete_namespace {name: "a" force: true}`)
	require.NotNil(t, f.commitAction(&Command_AbortMove{&AbortMoveCommand{Namespace: "a", MoveId: f.index}}))
	f.requireAdminSuccess(`delete_namespace {name: "a" force: true}`)
	f.runFor(time.Minute)
	f.stoppedGroups = []string{"a"}
	f.requireTransitionAfter(promiseDuration, func() bool { return f.findNamespace("a") == nil })
	f.requireAdminSuccess(`create_namespace {name: "a" region: "b"}`)
	require.EqualValues(t, 2, f.findNamespace("a").Epoch)
}

func TestFailbackHoldDownDoublesAndResets(t *testing.T) {
	f := newFixture(t)
	for _, holdDown := range []time.Duration{testHoldDown, 2 * testHoldDown} {
		f.stoppedGroups = []string{"a"}
		f.requireTakeoverAfterPromise("a")
		f.stoppedGroups = nil
		f.runFor(holdDown / 2)
		f.stoppedGroups = []string{"a"} // An interruption restarts the hold-down.
		f.runFor(5 * time.Second)
		f.stoppedGroups = nil
		f.requireTransitionAfter(holdDown, func() bool { return f.findNamespace("a").Move != nil })
		f.releaseOwnership("a")
		require.Equal(t, "a", f.findNamespace("a").Group)
	}
	f.requireTransitionAfter(stableHoldDownCount*testHoldDown-time.Second, func() bool { return f.findGroup("a").LapseCount == 0 })
	require.Equal(t, 64*time.Minute, computeBackoff(time.Minute, 1000))
}

func TestDrainWithoutBatchesMovesAFewNamespacesAtATime(t *testing.T) {
	f := newFixture(t)
	f.state.Version = firstVersion
	for i := range 9 {
		f.requireAdminSuccess(fmt.Sprintf(`create_namespace {name: "n%d" region: "a"}`, i))
	}
	completeMoves := func() (batchSizes []int) {
		for range 30 {
			f.runFor(time.Second)
			count := 0
			for _, namespace := range f.state.Directory.Namespaces {
				if namespace.Move != nil {
					require.Equal(t, "a", namespace.HomeGroup)
					f.releaseOwnership(namespace.Name)
					count++
				}
			}
			require.LessOrEqual(t, count, maxUnbatchedMoves)
			if count > 0 {
				batchSizes = append(batchSizes, count)
			}
		}
		return batchSizes
	}
	f.requireAdminSuccess(`drain_region {region: "a" draining: true}`)
	f.runFor(moveTimeout + time.Second) // The first moves are aborted, and retried later.
	completeMoves()
	require.False(t, f.state.isLeaseUsed(LeaseID{"a", policyAnyPeer}))
	f.requireAdminSuccess(`drain_region {region: "a"}`)
	require.Equal(t, []int{4, 4, 2}, completeMoves())
	stale := &StartMoveCommand{Namespace: "a", Epoch: f.findNamespace("a").Epoch, DestinationGroup: "b"}
	require.NotNil(t, f.commitAction(&Command_StartMove{stale}), "the drain has ended")
}

func TestDefaultPolicyFollowsTheRegionCount(t *testing.T) {
	f := newStartingFixture(t, "a", "b")
	f.runFor(2 * promiseDuration)
	f.requireAdminSuccess(`create_namespace {name: "chosen" region: "a" policy: POLICY_MAJORITY}`)
	f.requireAdminSuccess(`move_namespace {name: "b" policy: POLICY_MAJORITY}`)
	f.config, f.members = newTestConfig("a", "b", "c"), append(f.members, "c")
	f.restartVoter("c")
	f.runFor(time.Second)

	require.Nil(t, f.findNamespace("chosen").Move)
	require.Nil(t, f.findNamespace("b").Move)
	tableID := f.findNamespace("a").TableId
	f.releaseOwnership("a")
	require.Equal(t, policyAnyPeer, f.findNamespace("a").Policy)
	require.Equal(t, tableID, f.findNamespace("a").TableId)
}
