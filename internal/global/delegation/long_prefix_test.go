package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

// restartLog starts a recovery in which every namespace loses its owner, and completes its reports.
func (f *fixture) restartLog() {
	f.startTerm(true)
	for f.state.IsFrozen() {
		for _, group := range f.state.Directory.Groups {
			f.reportRecovery(nil, group.Name)
		}
	}
	require.True(f.t, f.state.Restoring)
}

func (f *fixture) requireOrdinaryRecoveryWait() {
	f.t.Helper()
	f.requireAssignmentAfter("a", testDrift.AddMargin(protocol.MaxValidity))
}

func TestRecoveryOutlastsLongHoldersOfKnownAndUnknownNamespaces(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "long.job" region: "a"}`)
	f.restartLog()
	f.requireOrdinaryRecoveryWait()
	f.requireAdminSuccess(`create_namespace {name: "long.lost" region: "a"}`)
	f.requireAdminSuccess(`create_namespace {name: "longer" region: "a"}`)
	require.Empty(t, f.findNamespace("long.lost").Group)
	require.NotEmpty(t, f.findNamespace("longer").Group)

	f.requireAssignmentAfter(longName, testDrift.AddMargin(protocol.MaxLongTTL-protocol.MaxValidity)-3*ReportInterval)
	require.NotEmpty(t, f.findNamespace("long.lost").Group)
	f.requireAdminSuccess(`create_namespace {name: "long.later" region: "a"}`)
	require.NotEmpty(t, f.findNamespace("long.later").Group)
}

func TestRestoreKeepsTheMaxTTL(t *testing.T) {
	f := newLongFixture(t)
	restored, err := NewState(f.config, f.state.Directory)
	require.NoError(t, err)
	f.state = restored
	require.EqualValues(t, longMaxTTL.Milliseconds(), f.findNamespace(longName).MaxTtlMs)
}

func TestRecoveryInFormat4OutlastsLongHolders(t *testing.T) {
	f := newFixture(t)
	f.useFormat4()
	f.requireAdminSuccess(`create_namespace {name: "long.job" region: "a"}`)
	f.restartLog()
	f.requireAssignmentAfter(longName, testDrift.AddMargin(protocol.MaxLongTTL))
}

func TestRecoveryInFormat4DelaysTheCreationOfLongNamespaces(t *testing.T) {
	f := newFixture(t)
	f.useFormat4()
	f.restartLog()
	f.requireOrdinaryRecoveryWait()
	require.ErrorContains(t, toError(f.callAdmin(`create_namespace {name: "long.job" region: "a"}`)), "every node is upgraded")

	require.Nil(t, f.commitAction(&Command_Upgrade{Upgrade: 5}))
	f.requireAdminSuccess(`create_namespace {name: "long.job" region: "a"}`)
	f.requireAssignmentAfter(longName, testDrift.AddMargin(protocol.MaxLongTTL-protocol.MaxValidity))
}
