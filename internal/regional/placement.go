package regional

import (
	"cmp"
	"math"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/peerdelay"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// A leader is slow if its round trip exceeds 1.5 times a follower's plus a margin, because
	// leading would slow that follower too. With busyBatchCount batches in a window, a small gain
	// is worth the pause of a handover, and more probes resolve it.
	idleMargin        = 10 * time.Millisecond
	busyMargin        = 2 * time.Millisecond
	busyBatchCount    = 400
	busyProbeInterval = 50 * time.Millisecond
	// Each window adds the fraction by which the leader is too slow, between -1 and 1, to a sum for each follower.
	// At requiredEvidence it hands over: after three windows if it is very slow, later if slightly.
	requiredEvidence = peerdelay.SustainedWindowCount - 0.75
	// For leaderRecordDuration, a replica that was slow only while it led is judged by that
	// round trip. Otherwise an overloaded group would pass its leadership around.
	leaderRecordDuration = 5 * time.Minute
	// A saturated leader hands over only to a machine that applies the log minSaturatedSpeedup times as fast.
	// A factor of about 1.25 is due to the responses, which only a leader encodes.
	minSaturatedSpeedup = 1.75
	// minSurgeSpeedup replaces it after the load has risen. A leader's own sockets then take the processors from its apply.
	minSurgeSpeedup = 3
	// Only for balance, a follower's average apply cost may be at most maxSpreadSlowdown times the leader's. That of an equal machine is about 0.8 times.
	maxSpreadSlowdown = 1.1
	// handoverRetryDelay follows a handover that did not happen, which has paused the group too.
	handoverRetryDelay = 10 * time.Second
	// A link that is too slow for the log may delay only the connections that carry it. From slowCommitLatency,
	// a leader therefore answers probes on those (journal/bugs/leader-with-a-bad-link-stayed.md).
	slowCommitLatency = 5 * actor.TickInterval / 2
	// linkMargin is the margin for a delay that neither the leader's load nor its speed needs to confirm.
	linkMargin = 20 * time.Millisecond
	// Over a slow link, the last entries may not reach the successor within the election timeout. The handover
	// then continues for up to handoverMargin plus twice the commit latency.
	handoverMargin = time.Second
)

// placement moves a group's leadership off a slow machine (docs/design/steering.md).
type placement struct {
	environment actor.Environment
	member      *replication.Member
	meter       peerdelay.Meter[*peerpb.PlacementReport]
	speed       speedMeter
	load        loadHistory
	successors  successorOrder
	// membership is that of the meter's peers.
	membership *peerpb.Membership

	// These cover the current window. A batch weighs more with its size, since few bulk batches can outweigh many sparse ones.
	batchCount, totalWeight, bulkWeight int
	// isBusy is set if this replica led in the last window, with mostly sparse traffic.
	isBusy   bool
	evidence map[string]float64
	// slowdowns averages each follower's apply cost over this leader's. Single windows differ by a factor of two between equal machines.
	slowdowns map[string]float64
	// leaderRoundTrip is the one that made this replica hand over at handedOverAt, or 0.
	leaderRoundTrip time.Duration
	handedOverAt    clock.Instant
	// successor is set until it has the last entry, or until handoverEndsAt.
	successor      string
	handoverEndsAt clock.Instant
}

func (p *placement) countBatch(batch *peerpb.Batch) {
	weight := 1 + len(batch.Segments)/flowcontrol.Quantum
	if p.batchCount, p.totalWeight = p.batchCount+1, p.totalWeight+weight; batch.HasBulk {
		p.bulkWeight += weight
	}
}

func (p *placement) receiveReport(from string, report *peerpb.PlacementReport) {
	p.member.SetSuccessors(from, report.Successors)
	if reply := p.meter.ReceiveReport(from, report, p.environment.Now()); reply != nil {
		p.sendProbe(from, reply)
	}
}

func (p *placement) sendProbe(node string, probe *peerpb.DelayProbe) {
	report := &peerpb.PlacementReport{
		Probe: probe, IsBusy: p.isBusy, LeaderRoundTripUs: peerdelay.ToMicroseconds(p.leaderRoundTrip),
		ApplyCost: p.speed.applyCost, Successors: p.successors.nodes,
	}
	lane := peerpb.Lane_LANE_CONTROL
	if probe.IsReply && p.member.GetCommitLatency() >= slowCommitLatency {
		lane = peerpb.Lane_LANE_DATA
	}
	p.environment.Send(&peerpb.Envelope{To: node, ToRole: meridianv1.Role_ROLE_REPLICA, Lane: lane, Body: &peerpb.Envelope_PlacementReport{PlacementReport: report}})
}

func (p *placement) tick(now clock.Instant, writeCount uint64, hasLogBacklog bool) {
	p.speed.recordTick(now, hasLogBacklog)
	p.continueHandover(now)
	if membership := p.member.Membership(); membership != p.membership {
		p.membership = membership
		p.meter.SetPeers(p.member.ListOtherNodes(), now, p.environment.Random())
	}
	if p.meter.FinishWindow(now) {
		p.isBusy = p.batchCount >= busyBatchCount && !p.isMostlyBulk()
		p.speed.finishWindow()
		p.load.finishWindow(writeCount, p.member.IsLeader() && !p.speed.isSaturated)
		p.expireLeaderRecord(now)
		p.checkLeaderSpeed(now)
		p.rankSuccessors(now)
		p.updateSlowdowns(now)
		p.batchCount, p.totalWeight, p.bulkWeight = 0, 0, 0
	}
	isBusy, interval := p.isBusy, peerdelay.ProbeInterval
	for _, report := range p.meter.ListReports(now) {
		isBusy = isBusy || report.IsBusy
	}
	if isBusy {
		interval = busyProbeInterval
	}
	p.meter.SendProbes(now, interval, p.sendProbe)
}

// expireLeaderRecord also ends the record if the machine has stayed slow after the handover.
// Leading was then not the cause, and its current round trip shows when it has recovered.
func (p *placement) expireLeaderRecord(now clock.Instant) {
	age := now.Sub(p.handedOverAt)
	isSecondWindow := age/peerdelay.WindowDuration == 2
	if isSecondWindow && p.meter.RoundTrip() > p.leaderRoundTrip*3/4 || age > leaderRecordDuration {
		p.leaderRoundTrip = 0
	}
}

func (p *placement) isMostlyBulk() bool { return 2*p.bulkWeight > p.totalWeight }

func (p *placement) checkLeaderSpeed(now clock.Instant) {
	if !p.member.IsLeader() || !p.member.IsHistoryProven() || p.handedOverAt != 0 && now.Sub(p.handedOverAt) < handoverRetryDelay {
		p.evidence = nil
		return
	}
	if successor := p.addEvidence(now); p.evidence[successor] >= requiredEvidence {
		p.leaderRoundTrip, p.handedOverAt, p.evidence = p.meter.RoundTrip(), now, nil
		p.environment.Logger().Warn("the leader's machine is slow", "round_trip", p.leaderRoundTrip, "apply_ps_per_byte", p.speed.applyCost)
		p.successor, p.handoverEndsAt = successor, now.Add(handoverMargin+2*p.member.GetCommitLatency())
		p.transferLeadership()
	}
}

func (p *placement) transferLeadership() bool {
	return p.member.TransferLeadership(func(node string) bool { return node == p.successor })
}

// continueHandover follows the member's tick, so no entry is proposed between two attempts.
func (p *placement) continueHandover(now clock.Instant) {
	if p.successor != "" && (now > p.handoverEndsAt || !p.member.LacksEntries(p.successor) || !p.transferLeadership()) {
		p.successor = ""
	}
}

// addEvidence compares the leader's round trip with the one that it expects of each follower as leader. It
// returns the follower with the most evidence, and of those the fastest, or "" if none could take over.
func (p *placement) addEvidence(now clock.Instant) (best string) {
	previous, bestSlowness := p.evidence, 0.0
	p.evidence = map[string]float64{}
	own, getRoundTrip, margin := p.meter.RoundTrip(), (*peerpb.DelayProbe).GetRoundTripUs, idleMargin
	if p.isBusy {
		margin = busyMargin
	} else if p.isMostlyBulk() { // Bulk traffic fills the queues of any leader.
		own, getRoundTrip = p.meter.MinRoundTrip(), (*peerpb.DelayProbe).GetMinRoundTripUs
	}
	for node, report := range p.meter.ListReports(now) {
		roundTripUs := getRoundTrip(report.Probe)
		slowness := min(own.Seconds()/getExpectedRoundTrip(report, roundTripUs, margin).Seconds(), p.getMaxGain(report))
		if slowness = max(slowness, p.getLinkSlowness(report)); roundTripUs == 0 || !p.member.IsCaughtUp(node) {
			slowness = 0
		}
		p.evidence[node] = max(previous[node]+min(slowness-1, 1), 0)
		if cmp.Or(cmp.Compare(p.evidence[node], p.evidence[best]), cmp.Compare(slowness, bestSlowness)) > 0 && slowness > 1 {
			best, bestSlowness = node, slowness
		}
	}
	return best
}

// getMaxGain bounds how many times too slow the leader counts beside the sender of report. The leader's
// round trip includes its load, which a successor would inherit. Guard HANDOVER_NEEDS_GAIN.
func (p *placement) getMaxGain(report *peerpb.PlacementReport) float64 {
	speedup := p.speed.getSpeedup(report.ApplyCost)
	if !p.speed.isSaturated && (speedup == 0 || speedup >= 1) {
		return math.Inf(1)
	}
	networkDelay := p.meter.MinRoundTrip()
	if p.speed.isSaturated {
		networkDelay -= p.speed.ownDelay
	}
	expectedDelay := peerdelay.FromMicroseconds(report.Probe.MinRoundTripUs)*3/2 + busyMargin
	minSpeedup := minSaturatedSpeedup
	if p.load.isSurging {
		minSpeedup = minSurgeSpeedup
	}
	return max(speedup/minSpeedup, networkDelay.Seconds()/expectedDelay.Seconds())
}

// getLinkSlowness returns how many times too slow the leader's link is beside that of the sender of report. It takes
// the mean, because packet loss spares the fastest samples. It subtracts the longest delay of a tick, which the leader's own work causes.
func (p *placement) getLinkSlowness(report *peerpb.PlacementReport) float64 {
	delay := p.meter.RoundTrip() - max(p.speed.ownDelay-actor.TickInterval, 0)
	return delay.Seconds() / getExpectedRoundTrip(report, report.Probe.RoundTripUs, linkMargin).Seconds()
}

// getExpectedRoundTrip returns that of the sender of report as leader. It has roundTripUs as follower.
func getExpectedRoundTrip(report *peerpb.PlacementReport, roundTripUs uint32, margin time.Duration) time.Duration {
	return max(peerdelay.FromMicroseconds(roundTripUs)*3/2+margin, peerdelay.FromMicroseconds(report.LeaderRoundTripUs)*5/4)
}

func (p *placement) updateSlowdowns(now clock.Instant) {
	previous := p.slowdowns
	p.slowdowns = map[string]float64{}
	for node, report := range p.meter.ListReports(now) {
		if speedup := p.speed.getSpeedup(report.ApplyCost); speedup > 0 && p.member.IsLeader() {
			average := cmp.Or(previous[node], 1/speedup)
			p.slowdowns[node] = average + min(1/speedup-average, average)/slownessSmoothing
		}
	}
}

// isComparable reports whether node has caught up with this leader, and would lead about as fast.
func (p *placement) isComparable(node string, now clock.Instant) bool {
	for name, report := range p.meter.ListReports(now) {
		if name == node && report.Probe.RoundTripUs > 0 {
			roundTrip := peerdelay.FromMicroseconds(max(report.Probe.RoundTripUs, report.LeaderRoundTripUs))
			wouldHandBack := cmp.Or(p.speed.getSpeedup(report.ApplyCost), 1) < 1/minSaturatedSpeedup
			return roundTrip <= p.meter.RoundTrip()+busyMargin && !wouldHandBack && p.slowdowns[node] <= maxSpreadSlowdown && p.member.IsCaughtUp(node)
		}
	}
	return false
}
