package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// leaseTestNode stands in for the only acceptor of a replica's lease.
type leaseTestNode struct {
	*viewTestNode
	isAnswering  bool
	renewalCount int
}

func startLeaseTestNode(t *testing.T, durationMs uint32) *leaseTestNode {
	started, serving := startViewTestNode(t)
	n := &leaseTestNode{viewTestNode: started, isAnswering: true}
	n.replica.environment = n
	n.pushGroupChange(serving, func(group *meridianv1.Group) {
		set := &meridianv1.AcceptorSet{Acceptors: []*meridianv1.Acceptor{{Node: n.name}}}
		terms := &meridianv1.LeaseTerms{DurationMs: durationMs, RenewalQuorum: 1, Regions: []*meridianv1.AcceptorSet{set}}
		group.Leases = []*meridianv1.Lease{{Policy: meridianv1.Policy_POLICY_MAJORITY, Epoch: 1, Terms: terms}}
	})
	return n
}

func (n *leaseTestNode) Send(envelope *peerpb.Envelope) {
	request := envelope.GetLeaseRequest()
	if request == nil {
		return
	}
	if !request.Probe {
		n.renewalCount++
		request.Leases[0].DurationMs = n.replica.state.Group().Leases[0].Terms.DurationMs
	}
	if n.isAnswering {
		reply := &peerpb.LeaseReply{BootId: request.BootId, SentAt: request.SentAt, GlobalLogId: request.GlobalLogId, Leases: request.Leases, FromAcceptor: true}
		n.replica.receiveLeaseReply(&peerpb.Envelope{From: n.name, FromRole: meridianv1.Role_ROLE_VOTER}, reply)
	}
}

// countRenewals returns the number of requests for a promise in the next duration.
func (n *leaseTestNode) countRenewals(duration time.Duration) int {
	n.renewalCount = 0
	for range duration / actor.TickInterval {
		n.now = n.now.Add(actor.TickInterval)
		n.DrainBackgroundWork()
		n.replica.Tick()
		n.replica.Flush()
	}
	return n.renewalCount
}

// The directory's duration is 120 s.
func TestRenewalIntervalFollowsTheTermsInForce(t *testing.T) {
	require.GreaterOrEqual(t, startLeaseTestNode(t, 1000).countRenewals(time.Second), 7)
}

func TestUnansweredLeaderSoonRequestsNoPromise(t *testing.T) {
	n := startLeaseTestNode(t, 15_000)
	require.Positive(t, n.countRenewals(2*time.Second))
	n.isAnswering = false
	n.countRenewals(3 * time.Second)
	require.Zero(t, n.countRenewals(5*time.Second))
	n.replica.leases.startLeading(n.now)
	require.Zero(t, n.countRenewals(5*time.Second), "after a leader change")
	n.isAnswering = true
	require.Positive(t, n.countRenewals(time.Second+2*actor.TickInterval))
}

func TestRecentCopyOfADeadlineReplacesTheDryRun(t *testing.T) {
	for copiedMs, isRenewing := range map[uint32]bool{8_000: false, 13_000: true} {
		n := startLeaseTestNode(t, 15_000)
		n.isAnswering = false
		n.countRenewals(5 * time.Second)
		request := n.replica.newLeaseRequest(n.replica.state.Group().Leases, n.replica.environment.Now())
		request.Leases[0].DurationMs = copiedMs
		n.replica.receiveLeaseReply(&peerpb.Envelope{From: n.name, FromRole: meridianv1.Role_ROLE_REPLICA},
			&peerpb.LeaseReply{BootId: request.BootId, SentAt: request.SentAt, GlobalLogId: request.GlobalLogId, Leases: request.Leases})
		require.Equal(t, isRenewing, n.countRenewals(2*time.Second) > 0, copiedMs)
	}
}

func TestRenewalCountsFromBeforeItsRead(t *testing.T) {
	const readDuration = 200 * time.Millisecond
	n := startLeaseTestNode(t, 15_000)
	n.countRenewals(3 * time.Second)
	n.now = n.now.Add(time.Second)
	n.replica.Tick()
	n.now = n.now.Add(readDuration)
	n.replica.Flush()
	require.Equal(t, 15*time.Second-readDuration, n.replica.getLeaseRemainder(meridianv1.Policy_POLICY_MAJORITY, n.now))
}

func TestExtensionCountsOnlyWhileThePromiseOfItsMachineRuns(t *testing.T) {
	sentAt := clock.Instant(time.Hour)
	for duration, limit := range map[time.Duration]time.Duration{15 * time.Second: 15 * time.Second, time.Minute: protocol.MaxValidity} {
		previous := acknowledgement{DeadlineRange: quorum.DeadlineRange{Latest: sentAt.Add(duration)}, sentAt: sentAt, machineID: 1}
		require.True(t, previous.isExtendedBy(acknowledgement{machineID: 1}, sentAt.Add(limit-1)))
		require.False(t, previous.isExtendedBy(acknowledgement{machineID: 1}, sentAt.Add(limit)))
		require.False(t, previous.isExtendedBy(acknowledgement{machineID: 2}, sentAt))
	}
}
