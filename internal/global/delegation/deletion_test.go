package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newInUseReport(namespace *meridianv1.Namespace) isCommand_Action {
	return &Command_NamespaceReport{&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_IN_USE, Group: namespace.Group, Namespace: namespace.Name, MoveId: namespace.Move.Id,
	}}
}

func TestOwnerAbortsOnlyADeletionWithoutForce(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`delete_namespace {name: "a"}`)
	require.Nil(t, f.commitAction(newInUseReport(f.findNamespace("a"))))
	require.Nil(t, f.findNamespace("a").Move)
	require.Equal(t, meridianv1.AbortCause_ABORT_CAUSE_NAMESPACE_IN_USE, f.findNamespace("a").LastAbort.Cause)

	f.requireAdminSuccess(`delete_namespace {name: "a"}`)
	staleReport := newInUseReport(f.findNamespace("a"))
	f.requireAdminSuccess(`delete_namespace {name: "a" force: true}`)
	require.NotNil(t, f.commitAction(staleReport))
	require.NotNil(t, f.commitAction(newInUseReport(f.findNamespace("a"))))
	f.releaseOwnership("a")
	require.Nil(t, f.findNamespace("a"))
}

func TestDeletionNeedsForceDuringAnUpgrade(t *testing.T) {
	f := newFixture(t)
	f.state.Version = conditionalDeletionVersion - 1
	_, rejection := f.newAdminCommand(`delete_namespace {name: "a"}`)
	require.Contains(t, rejection.Message, "upgraded")
	_, rejection = f.newAdminCommand(`delete_namespace {name: "a" force: true}`)
	require.Nil(t, rejection)
}

func TestRecoveryCompletesADeletionOnlyAfterItsWait(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`delete_namespace {name: "a" force: true}`)
	f.startTerm(true)
	for range 2 {
		f.reportRecovery(nil, "a", "b", "c", "d", "e")
	}
	f.runFor(protocol.MaxValidity)
	require.True(t, isDeleting(f.findNamespace("a")))
	f.runFor(10 * time.Second)
	require.Nil(t, f.findNamespace("a"))
}

func TestTakeoverCancelsADeletionWithoutForce(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`delete_namespace {name: "a"}`)
	f.revokeLease("a")
	require.Nil(t, f.commitAction(&Command_Expire{&ExpireCommand{Lease: f.getAnyPeerEpoch("a")}}))
	require.NotNil(t, f.findNamespace("a"))
	require.Nil(t, f.findNamespace("a").Move)
}

func TestRecoveryCancelsADeletionWithoutForce(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`delete_namespace {name: "a"}`)
	f.startTerm(true)
	for range 2 {
		f.reportRecovery(nil, "a", "b", "c", "d", "e")
	}
	f.runFor(protocol.MaxValidity + 10*time.Second)
	require.Equal(t, "a", f.findNamespace("a").GetGroup())
	require.Nil(t, f.findNamespace("a").Move)
}
