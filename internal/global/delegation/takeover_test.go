package delegation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestTakeoverStartsAnEmptyTableInNewEpochs(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "m" region: "a" policy: POLICY_MAJORITY failover_regions: ["e", "d"]}`)
	f.requireAdminSuccess(`create_namespace {name: "p" region: "a" policy: POLICY_PINNED}`)
	f.stoppedGroups = []string{"a", "e"}
	f.requireTakeoverAfterPromise("a")

	namespace := f.findNamespace("a")
	require.Equal(t, "b", namespace.Group)
	require.EqualValues(t, 2, namespace.Epoch)
	require.Greater(t, namespace.TableId, uint64(initialIndex))
	require.False(t, namespace.Imported)
	require.EqualValues(t, 2, f.findAnyPeerLease("a").Epoch)
	require.False(t, f.findAnyPeerLease("a").Revoked)
	require.Equal(t, "d", f.findNamespace("m").Group, "the first renewing failover region")
	require.Equal(t, "c", f.findNamespace("e").Group, "the least loaded group")
	require.Equal(t, "a", f.findNamespace("p").Group)
	require.EqualValues(t, 1, f.findGroup("a").LapseCount, "two leases expired in one outage")
	require.EqualValues(t, 1, f.state.findLease(LeaseID{"e", policyMajority}).Epoch, "an unused lease is not revoked")
}

func TestReportsThatTheLeaderActsOn(t *testing.T) {
	type report = peerpb.PromiseReport
	for name, test := range map[string]struct {
		isRevoked       bool
		fourth          *report
		age             time.Duration
		expectsProposal bool
	}{
		"four expiries":                  {false, &report{Epoch: 1, Expired: true}, 0, true},
		"three expiries":                 {false, &report{Epoch: 1}, 0, false},
		"stale expiry":                   {false, &report{Epoch: 1, Expired: true}, 2 * time.Second, false},
		"four confirmations, one stale":  {true, &report{Epoch: 1, Revoked: true, Expired: true}, time.Minute, true},
		"revocation not applied":         {true, &report{Epoch: 1, Expired: true}, 0, false},
		"promise not expired":            {true, &report{Epoch: 1, Revoked: true}, 0, false},
		"confirmation for another epoch": {true, &report{Epoch: 2, Revoked: true, Expired: true}, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if test.isRevoked {
				f.revokeLease("a")
			}
			recordReport := func(node string, promise *report, age time.Duration) {
				promise.Group, promise.Policy = "a", policyAnyPeer
				for id := range f.iterateAcceptors(node) {
					f.reports.Record(id, &peerpb.AcceptorReport{Promises: []*report{promise}}, f.now.Add(-age))
				}
			}
			for _, node := range []string{"b", "c", "d", "w1", "w2"} {
				recordReport(node, &report{Epoch: 1, Revoked: test.isRevoked, Expired: true}, 0)
			}
			recordReport("e", test.fourth, test.age)
			require.Equal(t, test.expectsProposal, len(f.planCommands()) > 0)
		})
	}
}

func TestLeaseCommandsAreCheckedWhenApplied(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "p" region: "a" policy: POLICY_PINNED}`)
	expire := &Command_Expire{&ExpireCommand{Lease: f.getAnyPeerEpoch("a")}}
	require.NotNil(t, f.commitAction(expire), "not revoked")
	require.NotNil(t, f.commitAction(&Command_Revoke{&LeaseEpoch{Group: "a", Policy: policyPinned, Epoch: 1}}), "pinned")
	require.NotNil(t, f.commitAction(&Command_Revoke{&LeaseEpoch{Group: "a", Policy: policyMajority, Epoch: 1}}), "unused")
	f.revokeLease("a")
	require.Nil(t, f.commitAction(expire))
	f.requireAdminSuccess(`move_namespace {name: "a" region: "a"}`)
	f.revokeLease("a")
	require.NotNil(t, f.commitAction(expire), "earlier epoch")
}

func TestNamespaceWithNoCandidateReturnsToItsOwner(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "n" region: "a" failover_regions: "b"}`)
	f.requireAdminSuccess(`drain_region {region: "b" draining: true}`)
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("n")
	require.Empty(t, f.findNamespace("n").Group)
	expiryIndex := f.index
	f.stoppedGroups = nil
	f.runFor(time.Second)
	require.Equal(t, "a", f.findNamespace("n").Group)
	require.EqualValues(t, 2, f.findNamespace("n").Epoch)
	require.Greater(t, f.findNamespace("n").TableId, expiryIndex)
}

func TestAttestationCountsOneDurationAfterTheLeaderSawIt(t *testing.T) {
	for _, name := range []string{"a", "pinned"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireAdminSuccess(`create_namespace {name: "pinned" region: "a" policy: POLICY_PINNED}`)
			f.stoppedGroups, f.unresponsiveNodes = []string{"a"}, []string{"a", "b"}
			f.runFor(time.Minute)
			require.False(t, f.findAnyPeerLease("a").Revoked, "voters a and b may still be renewing the lease")
			f.requireAdminSuccess(`attest_destroyed {region: "a"}`)
			f.runFor(promiseDuration / 2)
			f.changeLeader()
			f.requireTakeoverAfterPromise(name)
		})
	}
}

func TestOnlyAVoterCoversATransfer(t *testing.T) {
	// With two regions and a quorum of two, either one intersects every quorum.
	f := newStartingFixture(t, "a", "b")
	f.requireAdminSuccess(`create_namespace {name: "n" region: "b" policy: POLICY_ANY_PEER}`)
	f.runFor(2 * promiseDuration)
	f.stoppedGroups = []string{"b"}
	f.runFor(promiseDuration / 2)
	f.revokeLease("b")
	for _, node := range f.members {
		f.voters[node].PromiseLease(directory.LeaseID{Group: "b", Policy: policyAnyPeer}, f.now)
	}
	f.requireTakeoverAfterPromise("n")
}

func TestTermsChangeOneAtATime(t *testing.T) {
	f := newFixture(t)
	f.stoppedGroups = []string{"b"}
	f.runFor(promiseDuration / 2)
	f.revokeLease("b")
	f.requireAdminSuccess(`set_duration {duration_ms: 3000}`)
	f.requireAdminSuccess(`set_duration {duration_ms: 4000}`)
	require.EqualValues(t, 2, f.findAnyPeerLease("a").Epoch)
	require.EqualValues(t, 3000, f.findAnyPeerLease("a").Terms.DurationMs)
	require.EqualValues(t, 1, f.findAnyPeerLease("b").Epoch, "a revoked lease waits for its expiry")
	require.EqualValues(t, testDuration.Milliseconds(), f.state.Directory.LongestDurationMs)

	f.requireTransitionAfter(promiseDuration, func() bool { return f.findAnyPeerLease("a").Terms.DurationMs == 4000 })
	require.EqualValues(t, 3000, f.findAnyPeerLease("a").PreviousTerms.DurationMs)
	require.EqualValues(t, 4000, f.findAnyPeerLease("b").Terms.DurationMs)
	require.Nil(t, f.findAnyPeerLease("b").PreviousTerms)
}

func TestRemovedVotersBlockTakeoverUntilAttested(t *testing.T) {
	for name, isRevoked := range map[string]bool{"before revocation": false, "after revocation": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.useVoterTerms()
			f.members, f.stoppedGroups = []string{"a", "b", "c", "w1", "w2"}, []string{"a"}
			f.runFor(time.Second)
			if isRevoked {
				f.revokeLease("a")
			}
			f.runFor(time.Minute)
			require.Equal(t, "a", f.findNamespace("a").Group, "voters d and e are a quorum of the previous terms")
			require.Equal(t, isRevoked, f.findAnyPeerLease("a").Revoked)
			f.requireAdminSuccess(`attest_destroyed {voter: "d"}`)
			f.requireTakeoverAfterPromise("a")
			require.Empty(t, f.state.FormerVoters)
		})
	}
}

func TestVoterRemovalWaitsForThePreviousOne(t *testing.T) {
	f := newFixture(t)
	f.useVoterTerms()
	require.Nil(t, f.state.CheckVoterRemoval("e"))
	f.members = slices.DeleteFunc(f.members, func(node string) bool { return node == "e" })
	f.requireTransitionAfter(promiseDuration, func() bool { return f.state.CheckVoterRemoval("d") == nil })
}

func TestRevokedLeaseThatIsRenewedIsReinstatedWithItsPreviousTerms(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`set_duration {duration_ms: 5000}`)
	revoked, tableID := f.findAnyPeerLease("a"), f.findNamespace("a").TableId
	f.revokeLease("a")
	staleExpiry := &Command_Expire{&ExpireCommand{Lease: f.getAnyPeerEpoch("a")}}
	f.runFor(ReportInterval)

	expected := &meridianv1.Lease{Policy: policyAnyPeer, Epoch: revoked.Epoch + 1, Terms: revoked.Terms, PreviousTerms: revoked.PreviousTerms}
	require.True(t, expected.EqualVT(f.findAnyPeerLease("a")), "the lease is {%v}", f.findAnyPeerLease("a"))
	require.NotNil(t, f.commitAction(staleExpiry))
	require.Equal(t, tableID, f.findNamespace("a").TableId)
}

func TestEachOfTwoRegionsRenewsWithoutTheOther(t *testing.T) {
	f := newStartingFixture(t, "a", "b")
	f.members = []string{"a", "b"}
	f.runFor(2 * promiseDuration)
	f.unresponsiveNodes, f.stoppedGroups = []string{"b"}, []string{"b"}
	f.runFor(2 * promiseDuration)
	require.True(t, f.coordinator.hasRenewalQuorum(f.findGroup("a"), f.state.findLease(getOwnerLease(f.findNamespace("a"))), f.now))
	require.Equal(t, "b", f.findNamespace("b").Group, "region b may still be renewing by itself")
	f.requireAdminSuccess(`attest_destroyed {region: "b"}`)
	f.requireTakeoverAfterPromise("b")
}
