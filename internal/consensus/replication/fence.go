package replication

// A node is fenced if it cannot help a history of another timeline than this member's to commit:
// it has synced a term of that timeline, or it has no marker. A mere reply shows neither.
//
// A node regains a proof only from voters that have one. So a history cannot commit again after
// an instant at which a majority of its voters was fenced. Replies are from different instants, so
// each node must answer twice without an activation in between. spec/fence.pml is the model.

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
	fenceQueryInterval = 100 * time.Millisecond
	// MaxFenceAge bounds the age of the instant that ListFencedNodes describes.
	MaxFenceAge = 2 * time.Second
)

// fenceState has the evidence about one timeline, by node.
type fenceState struct {
	timeline  uint64
	intervals map[string]fencedInterval
	queriedAt clock.Instant
	// unansweredSince has the instant of the first query after each node's last reply.
	unansweredSince map[string]clock.Instant
}

// fencedInterval is a time on this member's clock throughout which a node was fenced. It runs
// from the receipt of the first reply to the sending of the last answered query.
type fencedInterval struct {
	activationID uint64
	since, until clock.Instant
	machineIDs   []uint64
}

// QueryFences must be called at each tick for as long as ListFencedNodes is needed.
func (m *Member) QueryFences(now clock.Instant) {
	if now.Sub(m.fences.queriedAt) < fenceQueryInterval {
		return
	}
	if m.fences.unansweredSince == nil || now.Sub(m.fences.queriedAt) > MaxFenceAge {
		m.fences.unansweredSince = map[string]clock.Instant{}
	}
	m.fences.queriedAt = now
	query := &peerpb.FenceQuery{BootId: m.recovery.BootID(), SentAt: int64(now)}
	for _, node := range m.listConfiguredNodes() {
		if node != m.environment.Node().Name {
			m.fences.unansweredSince[node] = cmp.Or(m.fences.unansweredSince[node], now)
			m.sendMessage(node, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_FenceQuery{FenceQuery: query}})
		}
	}
}

func (m *Member) answerFenceQuery(from string, query *peerpb.FenceQuery) {
	reply := &peerpb.FenceReply{
		Query: query, ActivationId: m.recovery.BootID() + m.activationCount, TokenLimit: m.TokenLimit(),
		HasMarker: m.marker.value.Incarnation != 0, SyncedTerm: m.marker.value.Term, Lineage: m.Membership().Lineage,
		MachineIds: m.getMachineIDs(),
	}
	m.sendMessage(from, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_FenceReply{FenceReply: reply}})
}

// getFencedIntervals returns the evidence about the timeline of the applied state.
func (m *Member) getFencedIntervals() map[string]fencedInterval {
	if timeline := m.Applied().Term.Timeline(); m.fences.intervals == nil || timeline != m.fences.timeline {
		m.fences = fenceState{timeline: timeline, intervals: map[string]fencedInterval{}}
	}
	return m.fences.intervals
}

func (m *Member) receiveFenceReply(from string, reply *peerpb.FenceReply) {
	if reply.Query.GetBootId() != m.recovery.BootID() {
		return
	}
	m.RaiseTokenLimit(reply.TokenLimit)
	delete(m.fences.unansweredSince, from)
	intervals, sentAt := m.getFencedIntervals(), clock.Instant(reply.Query.GetSentAt())
	isInTimeline := raftlog.Term(reply.SyncedTerm).Timeline() == m.fences.timeline && cmp.Or(reply.Lineage, m.Membership().Lineage) == m.Membership().Lineage
	switch interval, isKnown := intervals[from]; {
	case sentAt < interval.until:
	case reply.HasMarker && !isInTimeline: // Guard FENCE_TIMELINE
		delete(intervals, from)
	case isKnown && reply.ActivationId == interval.activationID: // Guard FENCE_ACTIVATION
		intervals[from] = fencedInterval{reply.ActivationId, interval.since, sentAt, reply.MachineIds}
	default:
		intervals[from] = fencedInterval{reply.ActivationId, m.environment.Now(), sentAt, reply.MachineIds}
	}
}

// ListFencedNodes returns this node and the most other nodes that were fenced at one recent instant.
func (m *Member) ListFencedNodes(now clock.Instant) (fenced []string) {
	intervals := m.getFencedIntervals()
	nodes := slices.Sorted(maps.Keys(intervals))
	for _, first := range nodes {
		instant := max(intervals[first].since, now.Add(-MaxFenceAge))
		candidates := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
			return instant < intervals[node].since || instant > intervals[node].until // Guard FENCE_INSTANT
		})
		if len(candidates) > len(fenced) {
			fenced = candidates
		}
	}
	return append(fenced, m.environment.Node().Name)
}

// IsStopped reports whether node is attested and answers no QueryFences. An attestation says nothing about a process that answers.
func (m *Member) IsStopped(node string, now clock.Instant) bool {
	since, isUnanswered := m.fences.unansweredSince[node]
	return m.IsAttested(node) && (isUnanswered && now.Sub(since) >= MaxFenceAge || !slices.Contains(m.listConfiguredNodes(), node))
}

// ListFencedMachines returns the IDs of the machine of each of ListFencedNodes.
func (m *Member) ListFencedMachines(now clock.Instant) map[string][]uint64 {
	machineIDs := map[string][]uint64{}
	for _, node := range m.ListFencedNodes(now) {
		machineIDs[node] = m.getFencedIntervals()[node].machineIDs
	}
	machineIDs[m.environment.Node().Name] = m.getMachineIDs()
	return machineIDs
}
