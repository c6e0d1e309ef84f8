package delegation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestInitialState(t *testing.T) {
	for _, test := range []struct {
		regions                       []string
		anyPeerQuorum, majorityQuorum uint32
		defaultPolicy                 meridianv1.Policy
	}{
		{[]string{"a"}, 1, 2, policyMajority},
		{[]string{"a", "b"}, 2, 3, policyMajority},
		{[]string{"a", "b", "c"}, 2, 3, policyAnyPeer},
		{[]string{"a", "b", "c", "d", "e"}, 2, 4, policyAnyPeer},
	} {
		cfg := newTestConfig(test.regions...)
		cfg.Generation, cfg.Nodes = 3, append(cfg.Nodes, config.Node{Name: "a2", Region: "a", Group: "a", Voter: true})
		state := bootstrapState(t, cfg)
		leases := state.Directory.Groups[0].Leases
		require.Len(t, leases[0].Terms.Regions, len(test.regions))
		require.Equal(t, quorum.Set{{Node: "a", Group: "a"}, {Node: "a2", Group: "a"}}, quorum.ListSets(leases[0].Terms)[0])
		require.Equal(t, test.anyPeerQuorum, leases[0].Terms.RenewalQuorum)
		require.Equal(t, test.majorityQuorum, leases[1].Terms.RenewalQuorum)
		require.Nil(t, leases[2].Terms)
		expected := &meridianv1.Namespace{Name: "a", Group: "a", HomeGroup: "a", Policy: test.defaultPolicy, UsesDefaultPolicy: true, Epoch: 1, TableId: state.Directory.Index}
		expected.TokenFloor, expected.TokenWeight = minWallClock, 1
		expected.TokenLimit = minWallClock + firstRangeSize/2/int64(len(test.regions))*2
		require.True(t, expected.EqualVT(state.Directory.Namespaces[0]))

		slices.Reverse(cfg.Nodes)
		slices.Reverse(cfg.Namespaces)
		require.True(t, state.EqualVT(bootstrapState(t, cfg)))
	}
}

func TestAdminRejections(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`drain_region {region: "e" draining: true}`)
	expected := f.state
	for status, requests := range map[meridianv1.Status][]string{
		meridianv1.Status_STATUS_INVALID_ARGUMENT: {
			``, `create_namespace {name: "n"}`, `create_namespace {name: "n" region: "a" policy: 9}`, `create_namespace {name: "n" region: "a" group: "b"}`,
			`move_namespace {name: "a"}`, `set_duration {duration_ms: 999}`, `set_duration {duration_ms: 60001}`, `add_group {region: "site"}`,
			`attest_destroyed {}`, `attest_destroyed {voter: "a" region: "a"}`,
		},
		meridianv1.Status_STATUS_NOT_FOUND: {
			`create_namespace {name: "n" region: "z"}`, `create_namespace {name: "n" group: "z"}`, `create_namespace {name: "n" region: "a" failover_regions: "z"}`,
			`delete_namespace {name: "z"}`, `move_namespace {name: "z" region: "a"}`, `drain_region {region: "site"}`,
			`remove_group {name: "z"}`, `attest_destroyed {voter: "z"}`, `attest_destroyed {region: "z"}`,
		},
		meridianv1.Status_STATUS_ALREADY_EXISTS: {`create_namespace {name: "a" region: "a"}`},
		meridianv1.Status_STATUS_FAILED_PRECONDITION: {
			`remove_group {name: "a"}`, `add_group {name: "z" region: "a"}`, `create_namespace {name: "n" region: "e"}`, `move_namespace {name: "a" group: "e"}`,
		},
	} {
		for _, request := range requests {
			rejection := f.callAdmin(request)
			require.NotNil(t, rejection, request)
			require.Equal(t, status, rejection.Status, request)
			require.Same(t, expected, f.state)
		}
	}
	single := newStartingFixture(t, "a")
	require.NotNil(t, single.callAdmin(`attest_destroyed {region: "a"}`))
	require.NotNil(t, single.callAdmin(`drain_region {region: "a" draining: true}`))
}

func TestRepeatedAdminCallSucceedsWithoutEffect(t *testing.T) {
	f := newFixture(t)
	create, _ := f.newAdminCommand(`create_namespace {name: "n" region: "a"}`)
	require.Nil(t, f.commitAction(create.Action))
	require.Nil(t, f.commitAction(create.Action))
	f.requireAdminSuccess(`delete_namespace {name: "n"}`)
	f.releaseOwnership("n")
	expected := f.state.Directory
	require.Nil(t, f.commitAction(create.Action))
	require.Same(t, expected, f.state.Directory)
}

func TestTombstonesAreBoundedAndEpochsStillRise(t *testing.T) {
	f := newFixture(t)
	f.voters = nil
	lastEpochs, lastLimits := map[string]uint64{}, map[string]int64{}
	for i := range 3 * maxTombstoneCount {
		name := fmt.Sprintf("n%d", i%(maxTombstoneCount+50))
		f.requireAdminSuccess(fmt.Sprintf(`create_namespace {name: %q region: "a"}`, name))
		require.Greater(t, f.findNamespace(name).Epoch, lastEpochs[name])
		require.GreaterOrEqual(t, f.findNamespace(name).TokenFloor, lastLimits[name])
		lastEpochs[name], lastLimits[name] = f.findNamespace(name).Epoch, f.findNamespace(name).TokenLimit
		f.requireAdminSuccess(fmt.Sprintf(`delete_namespace {name: %q}`, name))
		f.releaseOwnership(name)
	}
	require.Len(t, f.state.listTombstones(), maxTombstoneCount)
}

func TestCopyOfACreationHasNoEffect(t *testing.T) {
	const creation = `create_namespace {name: "n" region: "a" creation_id: 7}`
	f := newFixture(t)
	f.requireAdminSuccess(creation)
	expected := f.findNamespace("n")
	f.requireAdminSuccess(creation)
	require.True(t, expected.EqualVT(f.findNamespace("n")))
	require.Equal(t, meridianv1.Status_STATUS_ALREADY_EXISTS, f.callAdmin(`create_namespace {name: "n" region: "a" creation_id: 8}`).Status)

	f.requireAdminSuccess(`delete_namespace {name: "n"}`)
	f.releaseOwnership("n")
	f.requireAdminSuccess(creation)
	require.Nil(t, f.findNamespace("n"))
}

func newFullFixture(t testing.TB) *fixture {
	f := newStartingFixture(t, "a")
	for i := range protocol.MaxNamespaceCount - 1 {
		f.config.Namespaces = append(f.config.Namespaces, config.Namespace{Name: fmt.Sprintf("n%05d", i), Group: "a"})
	}
	f.state = bootstrapState(t, f.config)
	f.voters = nil
	return f
}

func TestNamespaceLimitExcludesTombstones(t *testing.T) {
	f := newFullFixture(t)
	require.Equal(t, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, f.callAdmin(`create_namespace {name: "z" region: "a"}`).Status)
	f.requireAdminSuccess(`delete_namespace {name: "a"}`)
	f.releaseOwnership("a")
	f.requireAdminSuccess(`create_namespace {name: "z" region: "a"}`)
}

func BenchmarkApplyAtNamespaceLimit(b *testing.B) {
	f := newFullFixture(b)
	command, _ := f.newAdminCommand(`delete_namespace {name: "n40000"}`)
	for b.Loop() {
		f.state.Apply(f.index+1, command)
	}
}

func TestEpochIsRaisedOnRequestButNeverOverflows(t *testing.T) {
	f := newFixture(t)
	tableID := f.findNamespace("a").TableId
	f.findNamespace("a").Epoch, f.findNamespace("a").TokenLimit = protocol.MaxAssignment-1, maxTokenLimit
	requestEpoch := func(epoch uint64) *Rejection {
		return f.commitAction(&Command_NamespaceReport{&peerpb.NamespaceReport{
			Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_EPOCH_NEEDED, Group: "a", Namespace: "a", Epoch: epoch,
		}})
	}
	require.NotNil(t, requestEpoch(protocol.MaxAssignment-2))
	require.Nil(t, requestEpoch(protocol.MaxAssignment-1))
	require.Equal(t, tableID, f.findNamespace("a").TableId)
	require.NotNil(t, requestEpoch(protocol.MaxAssignment))
	require.NotNil(t, f.callAdmin(`move_namespace {name: "a" region: "b"}`))
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("a")
	require.EqualValues(t, protocol.MaxAssignment, f.findNamespace("a").Epoch)
	require.Empty(t, f.findNamespace("a").Group)
	require.Empty(t, f.planCommands())
}

func TestReturningGroupReusesNoLeaseEpoch(t *testing.T) {
	f := newFixture(t)
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("a")
	f.completeGroupRemoval("a")
	require.Equal(t, "b", f.findNamespace("a").HomeGroup)
	f.requireAdminSuccess(`add_group {name: "a" region: "a"}`)
	require.EqualValues(t, 4, f.findAnyPeerLease("a").Epoch, "the expiry opened epoch 2, and the removal's change of terms epoch 3")
	f.requireAdminSuccess(`create_namespace {name: "n" region: "a"}`)
	f.requireTakeoverAfterPromise("n")
}

func TestDecodersRejectUnknownFormats(t *testing.T) {
	for _, data := range [][]byte{nil, {0xff}, {0x08, directory.LatestVersion}, {0x08, directory.LatestVersion + 1, 0x12, 0}} {
		_, err := DecodeCommand(data)
		require.Error(t, err)
		_, err = DecodeState(data)
		require.Error(t, err)
	}
}
