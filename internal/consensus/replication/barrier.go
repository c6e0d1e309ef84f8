package replication

// A node is barred if it cannot help a history of another timeline than this member's to commit:
// it has synced a term of that timeline, or it has no marker. A mere reply shows neither.
//
// A node regains a proof only from voters that have one. So a history cannot commit again after
// an instant at which a majority of its voters was barred. Replies are from different instants, so
// each node must answer twice without an activation in between. spec/barrier.pml is the model.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	barrierQueryInterval = 100 * time.Millisecond
	// MaxBarrierAge bounds the age of the instant that ListBarredNodes describes.
	MaxBarrierAge = 2 * time.Second
)

// barrierState has the evidence about one timeline, by node.
type barrierState struct {
	timeline  uint64
	intervals map[string]barredInterval
	queriedAt clock.Instant
	// unansweredSince has the instant of the first query after each node's last reply.
	unansweredSince map[string]clock.Instant
}

// barredInterval is a time on this member's clock throughout which a node was barred. It runs
// from the receipt of the first reply to the sending of the last answered query.
type barredInterval struct {
	activationID uint64
	since, until clock.Instant
	machineIDs   []uint64
}

// QueryBarriers must be called at each tick for as long as ListBarredNodes is needed.
func (m *Member) QueryBarriers(now clock.Instant) {
	if now.Sub(m.barriers.queriedAt) < barrierQueryInterval {
		return
	}
	if m.barriers.unansweredSince == nil || now.Sub(m.barriers.queriedAt) > MaxBarrierAge {
		m.barriers.unansweredSince = map[string]clock.Instant{}
	}
	m.barriers.queriedAt = now
	query := &peerpb.BarrierQuery{BootId: m.recovery.BootID(), SentAt: int64(now)}
	for _, node := range m.listConfiguredNodes() {
		if node != m.environment.Node().Name {
			m.barriers.unansweredSince[node] = cmp.Or(m.barriers.unansweredSince[node], now)
			m.sendMessage(node, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_BarrierQuery{BarrierQuery: query}})
		}
	}
}

func (m *Member) answerBarrierQuery(from string, query *peerpb.BarrierQuery) {
	reply := &peerpb.BarrierReply{
		Query: query, ActivationId: m.recovery.BootID() + m.activationCount, TokenLimit: m.TokenLimit(),
		HasMarker: m.marker.value.Incarnation != 0, SyncedTerm: m.marker.value.Term, Lineage: m.Membership().Lineage,
		MachineIds: m.getMachineIDs(),
	}
	m.sendMessage(from, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_BarrierReply{BarrierReply: reply}})
}

// getBarredIntervals returns the evidence about the timeline of the applied state.
func (m *Member) getBarredIntervals() map[string]barredInterval {
	if timeline := m.Applied().Term.Timeline(); m.barriers.intervals == nil || timeline != m.barriers.timeline {
		m.barriers = barrierState{timeline: timeline, intervals: map[string]barredInterval{}}
	}
	return m.barriers.intervals
}

func (m *Member) receiveBarrierReply(from string, reply *peerpb.BarrierReply) {
	if reply.Query.GetBootId() != m.recovery.BootID() {
		return
	}
	m.RaiseTokenLimit(reply.TokenLimit)
	delete(m.barriers.unansweredSince, from)
	intervals, sentAt := m.getBarredIntervals(), clock.Instant(reply.Query.GetSentAt())
	isInTimeline := raftlog.Term(reply.SyncedTerm).Timeline() == m.barriers.timeline && cmp.Or(reply.Lineage, m.Membership().Lineage) == m.Membership().Lineage
	switch interval, isKnown := intervals[from]; {
	case sentAt < interval.until:
	case reply.HasMarker && !isInTimeline: // Guard BARRIER_TIMELINE
		delete(intervals, from)
	case isKnown && reply.ActivationId == interval.activationID: // Guard BARRIER_ACTIVATION
		intervals[from] = barredInterval{reply.ActivationId, interval.since, sentAt, reply.MachineIds}
	default:
		intervals[from] = barredInterval{reply.ActivationId, m.environment.Now(), sentAt, reply.MachineIds}
	}
}

// ListBarredNodes returns this node and the most other nodes that were barred at one recent instant.
func (m *Member) ListBarredNodes(now clock.Instant) (barred []string) {
	intervals := m.getBarredIntervals()
	nodes := slices.Sorted(maps.Keys(intervals))
	for _, first := range nodes {
		instant := max(intervals[first].since, now.Add(-MaxBarrierAge))
		candidates := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
			return instant < intervals[node].since || instant > intervals[node].until // Guard BARRIER_INSTANT
		})
		if len(candidates) > len(barred) {
			barred = candidates
		}
	}
	return append(barred, m.environment.Node().Name)
}

// IsStopped reports whether node is attested and answers no QueryBarriers. An attestation says nothing about a process that answers.
func (m *Member) IsStopped(node string, now clock.Instant) bool {
	since, isUnanswered := m.barriers.unansweredSince[node]
	return m.IsAttested(node) && (isUnanswered && now.Sub(since) >= MaxBarrierAge || !slices.Contains(m.listConfiguredNodes(), node))
}

// ListBarredMachines returns the IDs of the machine of each of ListBarredNodes.
func (m *Member) ListBarredMachines(now clock.Instant) map[string][]uint64 {
	machineIDs := map[string][]uint64{}
	for _, node := range m.ListBarredNodes(now) {
		machineIDs[node] = m.getBarredIntervals()[node].machineIDs
	}
	machineIDs[m.environment.Node().Name] = m.getMachineIDs()
	return machineIDs
}
