package acceptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var siblings = []string{"sibling-1", "sibling-2"}

// newRegionFixture returns an acceptor that has just restarted, in an upgraded group of three.
func newRegionFixture() *fixture {
	f := newFixture()
	f.changeDirectory(func() {
		set := f.getLease().Terms.Regions[0]
		for _, node := range siblings {
			set.Acceptors = append(set.Acceptors, &meridianv1.Acceptor{Node: node, Group: "peer"})
			f.Config().Nodes = append(f.Config().Nodes, config.Node{Name: node, Group: "peer"})
		}
		for _, group := range f.directory.Groups {
			group.Leases = append(group.Leases, &meridianv1.Lease{Policy: meridianv1.Policy_POLICY_FAST})
		}
	})
	f.restartAcceptor()
	f.catchUp(true)
	return f
}

// sendQuery returns nil if the acceptor asks for nothing.
func (f *fixture) sendQuery() *peerpb.PromiseQuery {
	f.advanceClock(promiseQueryInterval)
	f.sendReport()
	f.acceptor.QueryPromises(100, f.now)
	return f.GetLastSent().GetPromiseQuery()
}

func (f *fixture) receiveAnswer(from string, query *peerpb.PromiseQuery, remainder time.Duration) {
	bound := &peerpb.PromiseBound{Group: "owner", Policy: anyPeer, Epoch: f.getLease().Epoch, RemainingMs: clock.ToMilliseconds(remainder)}
	answer := &peerpb.PromiseAnswer{Nonce: query.Nonce, Leases: []*peerpb.PromiseBound{bound}}
	f.acceptor.ReceivePromiseAnswer(&peerpb.Envelope{From: from, FromRole: meridianv1.Role_ROLE_REPLICA, Body: &peerpb.Envelope_PromiseAnswer{PromiseAnswer: answer}})
}

func (f *fixture) answerQuery() []*peerpb.PromiseBound {
	f.sendReport()
	query := &peerpb.PromiseQuery{Leases: []*peerpb.PromiseBound{{Group: "owner", Policy: anyPeer}}}
	f.acceptor.AnswerPromiseQuery(&peerpb.Envelope{From: siblings[0], Body: &peerpb.Envelope_PromiseQuery{PromiseQuery: query}}, func(clock.Instant) {})
	f.completeReads(!f.isSuperseded)
	return f.GetLastSent().GetPromiseAnswer().GetLeases()
}

// requireRestriction renews the lease, and expects an acknowledgement that counts with requests from the last age.
func (f *fixture) requireRestriction(t *testing.T, age time.Duration) {
	t.Helper()
	require.False(t, f.renewLease(), "an owner of release 0.6.0 counts the acknowledgement")
	require.Equal(t, clock.ToMilliseconds(testDrift.SubtractMargin(age)), f.GetLastSent().GetLeaseReply().RestrictedLeases[0].MaxRequestAgeMs)
}

func TestRestartedAcceptorInheritsTheLatestPromiseOfItsPeers(t *testing.T) {
	f := newRegionFixture()
	query := f.sendQuery()
	f.receiveAnswer(siblings[0], query, 0)
	require.False(t, f.sendReport().Expired, "with one answer")
	f.receiveAnswer(siblings[1], query, time.Second)
	require.Nil(t, f.sendQuery())
	require.False(t, f.sendReport().Expired)
	f.advanceClock(time.Second)
	require.True(t, f.sendReport().Expired)
}

func TestAnswersCountForOneRecovery(t *testing.T) {
	f := newRegionFixture()
	query := f.sendQuery()
	for range 2 {
		f.receiveAnswer(siblings[0], query, 0)
		f.receiveAnswer(siblings[1], query, 0)
		require.Equal(t, f.activationID == 1, f.sendReport().Expired)
		f.activationID = 2
	}
}

func TestRecoveredAcceptorCatchesUpAgain(t *testing.T) {
	f := newFixture()
	f.activationID++
	f.sendReport()
	require.False(t, f.renewLease())
	f.catchUp(true)
	require.True(t, f.renewLease())
}

func TestAnswerCoversThePredecessors(t *testing.T) {
	f := newRegionFixture()
	require.Greater(t, f.answerQuery()[0].RemainingMs, clock.ToMilliseconds(promiseDuration))
	f.isSuperseded = true
	require.Empty(t, f.answerQuery())
}

func TestAcknowledgementsAreRestrictedAfterARecoveryOrAnAnswer(t *testing.T) {
	f := newRegionFixture()
	f.advanceClock(time.Second)
	f.requireRestriction(t, time.Second)
	require.Nil(t, f.sendQuery(), "after its own acknowledgement")
	f.advanceClock(promiseDuration)
	require.True(t, f.renewLease())
	require.Empty(t, f.answerQuery(), "while the lease is being renewed")

	f.advanceClock(2 * time.Second)
	require.NotEmpty(t, f.answerQuery())
	f.advanceClock(time.Second)
	f.requireRestriction(t, time.Second)
}

func TestNothingIsInheritedForAnOwnerOfThePreviousRelease(t *testing.T) {
	f := newRegionFixture()
	f.changeDirectory(func() { f.directory.Groups[0].Leases = f.directory.Groups[0].Leases[:1] })
	require.Nil(t, f.sendQuery())
	require.Empty(t, f.answerQuery())
	require.True(t, f.renewLease())
}
