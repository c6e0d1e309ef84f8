package acceptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	anyPeer                   = meridianv1.Policy_POLICY_ANY_PEER
	testDrift     clock.Drift = 0.1
	leaseDuration             = 9 * time.Second
)

var promiseDuration = testDrift.AddMargin(leaseDuration)

// fixture hosts the acceptor of replica "peer", and is its environment and its log.
// Group "owner" has the only lease.
type fixture struct {
	*actortest.Environment
	acceptor                     *Acceptor
	directory                    *meridianv1.Directory
	now                          clock.Instant
	finishReads                  []func(confirmed bool)
	activationID                 uint64
	isSuperseded, isStoreForeign bool
}

func (f *fixture) Leader() string             { return "peer" }
func (f *fixture) GetActivationID() uint64    { return f.activationID }
func (f *fixture) GetUniqueMachineID() uint64 { return 1 }
func (f *fixture) IsStoreForeign() bool       { return f.isStoreForeign }
func (f *fixture) ReadIndex(done func(bool))  { f.finishReads = append(f.finishReads, done) }

// newFixture returns an acceptor that has caught up, and whose promise at its start has expired.
func newFixture() *fixture {
	terms := &meridianv1.LeaseTerms{
		RenewalQuorum: 1, DurationMs: clock.ToMilliseconds(leaseDuration),
		Regions: []*meridianv1.AcceptorSet{{Acceptors: []*meridianv1.Acceptor{{Node: "peer", Group: "peer"}}}},
	}
	f := &fixture{activationID: 1, now: clock.Instant(time.Hour), directory: &meridianv1.Directory{
		Version: directory.LatestVersion, LogId: 7, Index: 10, DurationMs: terms.DurationMs, LongestDurationMs: terms.DurationMs,
		Groups: []*meridianv1.Group{{Name: "owner", Leases: []*meridianv1.Lease{{Policy: anyPeer, Epoch: 5, Terms: terms}}}, {Name: "peer"}},
	}}
	cfg := &config.Config{Nodes: []config.Node{{Name: "owner", Group: "owner", Voter: true}, {Name: "peer", Group: "peer"}}}
	f.Environment = actortest.NewEnvironment("peer", cfg, &f.now, actortest.NewRandom())
	f.restartAcceptor()
	f.catchUp(true)
	f.sendReport()
	f.advanceClock(2 * promiseDuration)
	return f
}

func (f *fixture) advanceClock(duration time.Duration) { f.now = f.now.Add(duration) }
func (f *fixture) getLease() *meridianv1.Lease         { return f.directory.Groups[0].Leases[0] }

func (f *fixture) restartAcceptor() {
	f.acceptor = New(f, f, NewPromises(quorum.AcceptorID{Node: "peer", Group: "peer"}, func() clock.Drift { return testDrift }, f.now))
	f.acceptor.SetDirectory(f.directory, f.now)
}

func (f *fixture) catchUp(isConfirmed bool) {
	f.acceptor.RequestCatchUp()
	f.completeReads(isConfirmed)
}

func (f *fixture) completeReads(isConfirmed bool) {
	for _, finishRead := range f.finishReads {
		finishRead(isConfirmed)
	}
	f.finishReads = nil
}

// changeDirectory calls edit when f.directory is the next directory, and then applies it.
func (f *fixture) changeDirectory(edit func()) {
	f.directory = f.directory.CloneVT()
	f.directory.Index++
	edit()
	f.acceptor.SetDirectory(f.directory, f.now)
}

func (f *fixture) revokeLease() { f.changeDirectory(func() { f.getLease().Revoked = true }) }

func (f *fixture) renewLease(edits ...func(*peerpb.Envelope)) (isAcknowledged bool) {
	request := &peerpb.LeaseRequest{Group: "owner", GlobalLogId: f.directory.LogId, Leases: []*peerpb.LeaseGrant{{Policy: anyPeer, Epoch: f.getLease().Epoch}}}
	envelope := &peerpb.Envelope{From: "owner", FromRole: meridianv1.Role_ROLE_REPLICA, Body: &peerpb.Envelope_LeaseRequest{LeaseRequest: request}}
	for _, edit := range edits {
		edit(envelope)
	}
	f.acceptor.AnswerLeaseRequest(envelope)
	f.completeReads(!f.isSuperseded)
	return len(f.GetLastSent().GetLeaseReply().GetLeases()) > 0
}

func (f *fixture) sendReport() *peerpb.PromiseReport {
	f.acceptor.SendReport("owner", nil, f.now)
	return f.GetLastSent().GetAcceptorReport().Promises[0]
}

func TestPromiseOutlastsTheLeaseByTheDrift(t *testing.T) {
	f := newFixture()
	require.True(t, f.renewLease(func(envelope *peerpb.Envelope) { envelope.GetLeaseRequest().Probe = true }))
	require.True(t, f.sendReport().Expired, "a dry run made a promise")
	require.True(t, f.renewLease())
	f.changeDirectory(func() { f.getLease().Epoch++ })
	f.advanceClock(promiseDuration - 1)
	require.False(t, f.sendReport().Expired || f.sendReport().PreviousExpired)
	f.advanceClock(1)
	require.True(t, f.sendReport().Expired && f.sendReport().PreviousExpired)
}

func TestOnlyTheOwnerRenewsTheCurrentEpoch(t *testing.T) {
	for name, edit := range map[string]func(*peerpb.Envelope){
		"replica of another group": func(envelope *peerpb.Envelope) { envelope.From = "peer" },
		"voter on the owner":       func(envelope *peerpb.Envelope) { envelope.FromRole = meridianv1.Role_ROLE_VOTER },
		"unknown node":             func(envelope *peerpb.Envelope) { envelope.From = "removed" },
		"another global log":       func(envelope *peerpb.Envelope) { envelope.GetLeaseRequest().GlobalLogId++ },
		"earlier epoch":            func(envelope *peerpb.Envelope) { envelope.GetLeaseRequest().Leases[0].Epoch-- },
	} {
		require.False(t, newFixture().renewLease(edit), name)
	}
}

func TestAcknowledgementsWaitForAConfirmedRead(t *testing.T) {
	for name, invalidate := range map[string]func(*fixture){
		"restart":           (*fixture).restartAcceptor,
		"earlier directory": func(f *fixture) { f.changeDirectory(func() { f.directory.Index = 1 }) },
		"another log":       func(f *fixture) { f.changeDirectory(func() { f.directory.LogId++ }) },
	} {
		f := newFixture()
		invalidate(f)
		for _, isConfirmed := range []bool{false, true} {
			f.catchUp(isConfirmed)
			require.Equal(t, isConfirmed, f.renewLease(), name)
		}
	}
}

func TestRevokedLeaseIsAcknowledgedUntilItsPromiseFirstExpires(t *testing.T) {
	f := newFixture()
	require.True(t, f.renewLease())
	f.revokeLease()
	for range 3 {
		f.advanceClock(promiseDuration - 1)
		require.False(t, f.sendReport().Expired)
		require.True(t, f.renewLease())
	}
	f.advanceClock(promiseDuration)
	require.True(t, f.sendReport().Expired)
	require.False(t, f.renewLease())

	f.restartAcceptor()
	f.catchUp(true)
	require.False(t, f.sendReport().Expired, "the start made no promise")
	require.False(t, f.renewLease(), "the previous process has confirmed the revocation")
}

// An owner of the previous release stops serving a revoked lease, but goes on renewing it.
func TestRevokedLeaseIsNotAcknowledgedBeforeTheUpgrade(t *testing.T) {
	f := newFixture()
	f.directory.Version = directory.ReinstatementVersion - 1
	require.True(t, f.renewLease())
	f.revokeLease()
	require.False(t, f.renewLease())
}

func TestReportIsDueAtAnExpiryAndForANewLeader(t *testing.T) {
	f := newFixture()
	require.True(t, f.renewLease())
	f.advanceClock(promiseDuration - 1)
	f.sendReport()
	require.False(t, f.acceptor.IsReportDue("owner", f.now))
	require.True(t, f.acceptor.IsReportDue("owner", f.now.Add(1)))
	require.True(t, f.acceptor.IsReportDue("peer", f.now))
}

func TestSupersededReplicaAcknowledgesNothing(t *testing.T) {
	f := newFixture()
	f.isSuperseded = true
	require.False(t, f.renewLease(func(envelope *peerpb.Envelope) { envelope.GetLeaseRequest().Probe = true }))
	require.False(t, f.renewLease())
}

func TestActivationCoversTheOtherProcessesOfAReplica(t *testing.T) {
	f := newFixture()
	require.True(t, f.renewLease())
	f.revokeLease()
	f.activationID++
	f.catchUp(true)
	require.False(t, f.renewLease(), "another process may confirm the revocation")

	for _, f.activationID = range []uint64{0, 0, 3} {
		f.advanceClock(promiseDuration)
		require.False(t, f.sendReport().Expired, "another process may have acknowledged until now")
	}
	f.advanceClock(promiseDuration)
	require.True(t, f.sendReport().Expired)
}

// restartAsVoter replaces the acceptor with that of a voter, which has caught up.
func (f *fixture) restartAsVoter() {
	f.restartAcceptor()
	f.acceptor.id.Group = ""
	f.changeDirectory(func() {
		f.directory.Voters = []*meridianv1.Voter{{Node: "peer"}}
		f.getLease().Terms.Regions, f.getLease().Terms.Voters = nil, []string{"peer"}
	})
	f.catchUp(true)
}

func TestRestartedVoterNeitherConfirmsNorExtendsARevokedLease(t *testing.T) {
	f := newFixture()
	f.revokeLease()
	f.restartAsVoter()
	require.False(t, f.sendReport().Expired, "the previous process may have promised")
	require.False(t, f.renewLease(), "the previous process may have confirmed")
}

func TestVoterWithAForeignStoreAcknowledgesButConfirmsNothing(t *testing.T) {
	f := newFixture()
	f.isStoreForeign = true
	f.restartAsVoter()
	require.True(t, f.renewLease())
	for _, f.isStoreForeign = range []bool{true, false} {
		f.advanceClock(promiseDuration)
		require.False(t, f.sendReport().Expired || f.sendReport().PreviousExpired)
	}
	f.advanceClock(promiseDuration)
	require.True(t, f.sendReport().Expired)
}
