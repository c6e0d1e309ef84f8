package regional

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/peerdelay"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// A leader is slow if its round trip exceeds slowLeaderFactor times a follower's, plus
	// slowLeaderMargin. Leading would slow that follower too.
	slowLeaderFactor = 2
	slowLeaderMargin = 4 * time.Millisecond
	// For leaderRecordDuration, a replica that was slow only while it led gets the leadership
	// back only from one that is half as slow again. Otherwise an overloaded group would pass it around.
	leaderRecordDuration = 10 * time.Minute
	// handoverRetryDelay follows a handover that did not happen, which has paused the group too.
	handoverRetryDelay = 10 * time.Second
)

// placement moves a group's leadership off a slow machine (docs/steering.md).
type placement struct {
	environment actor.Environment
	member      *replication.Member
	meter       peerdelay.Meter[*peerpb.PlacementReport]
	// membership is that of the meter's peers.
	membership *peerpb.Membership

	// The counts of batches cover the current window.
	batchCount, bulkBatchCount int
	// slowRoundTrips has the leader's consecutive slow windows.
	slowRoundTrips []time.Duration
	// leaderRoundTrip is the one that made this replica hand over at handedOverAt, or 0.
	leaderRoundTrip time.Duration
	handedOverAt    clock.Instant
}

func (p *placement) countBatch(batch *peerpb.Batch) {
	if p.batchCount++; batch.HasBulk {
		p.bulkBatchCount++
	}
}

func (p *placement) receiveReport(from string, report *peerpb.PlacementReport) {
	if reply := p.meter.ReceiveReport(from, report, p.environment.Now()); reply != nil {
		p.sendProbe(from, reply)
	}
}

func (p *placement) sendProbe(node string, probe *peerpb.DelayProbe) {
	report := &peerpb.PlacementReport{Probe: probe, LeaderRoundTripUs: peerdelay.ToMicroseconds(p.leaderRoundTrip)}
	p.environment.Send(&peerpb.Envelope{To: node, ToRole: meridianv1.Role_ROLE_REPLICA, Body: &peerpb.Envelope_PlacementReport{PlacementReport: report}})
}

func (p *placement) tick(now clock.Instant) {
	if membership := p.member.Membership(); membership != p.membership {
		p.membership = membership
		p.meter.SetPeers(p.member.ListOtherNodes(), now, p.environment.Random())
	}
	if p.meter.FinishWindow(now) {
		p.expireLeaderRecord(now)
		p.checkLeaderSpeed(now)
		p.batchCount, p.bulkBatchCount = 0, 0
	}
	p.meter.SendProbes(now, p.sendProbe)
}

// expireLeaderRecord also ends the record if the machine has stayed slow after the handover.
// Leading was then not the cause, and its current round trip shows when it has recovered.
func (p *placement) expireLeaderRecord(now clock.Instant) {
	age := now.Sub(p.handedOverAt)
	isStillSlow := age > 2*peerdelay.WindowDuration && !p.member.IsLeader() && p.meter.MinRoundTrip() > p.leaderRoundTrip/2
	if isStillSlow || age > leaderRecordDuration {
		p.leaderRoundTrip = 0
	}
}

func (p *placement) checkLeaderSpeed(now clock.Instant) {
	var successor string
	if p.member.IsLeader() && (p.handedOverAt == 0 || now.Sub(p.handedOverAt) >= handoverRetryDelay) {
		successor = p.findFasterReplica(now)
	}
	if successor == "" {
		p.slowRoundTrips = nil
		return
	}
	if p.slowRoundTrips = append(p.slowRoundTrips, p.meter.RoundTrip()); len(p.slowRoundTrips) == peerdelay.SustainedWindowCount {
		p.leaderRoundTrip, p.handedOverAt, p.slowRoundTrips = peerdelay.FindMedian(p.slowRoundTrips), now, nil
		p.environment.Logger().Warn("the leader's machine is slow", "round_trip", p.leaderRoundTrip)
		p.member.TransferLeadership(func(node string) bool { return node == successor })
	}
}

// findFasterReplica returns the follower that would lead fastest, or "" if the gain would be small.
func (p *placement) findFasterReplica(now clock.Instant) (fastest string) {
	own, getRoundTrip := p.meter.RoundTrip(), (*peerpb.DelayProbe).GetRoundTripUs
	if 2*p.bulkBatchCount > p.batchCount { // Bulk traffic fills the queues of any leader.
		own, getRoundTrip = p.meter.MinRoundTrip(), (*peerpb.DelayProbe).GetMinRoundTripUs
	}
	lowestThreshold := own
	for node, report := range p.meter.ListReports(now) {
		roundTrip := peerdelay.FromMicroseconds(getRoundTrip(report.Probe))
		threshold := max(slowLeaderFactor*roundTrip+slowLeaderMargin, peerdelay.FromMicroseconds(report.LeaderRoundTripUs)*3/2)
		if roundTrip > 0 && threshold < lowestThreshold && p.member.IsCaughtUp(node) {
			fastest, lowestThreshold = node, threshold
		}
	}
	return fastest
}

// isComparable reports whether node has caught up with this leader, and would lead about as fast.
func (p *placement) isComparable(node string, now clock.Instant) bool {
	for name, report := range p.meter.ListReports(now) {
		if name == node && report.Probe.RoundTripUs > 0 {
			roundTrip := peerdelay.FromMicroseconds(max(report.Probe.RoundTripUs, report.LeaderRoundTripUs))
			return roundTrip <= p.meter.RoundTrip()+slowLeaderMargin/2 && p.member.IsCaughtUp(node)
		}
	}
	return false
}
