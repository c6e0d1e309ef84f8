package replication

// A leader may apply an entry while it is being synced, so that the results are ready at its commit.
//
// Invariant: the state machine has the entries up to Member.Applied, and after them those of one term up to
// earlyState.last. If another entry commits in the place of one of those, the member applies nothing until it
// has restored the state at Member.Applied, which it computes from its snapshot and log (rollback.go).
//
// No other leader serves between the early application of an entry and its commit, because a leader first commits
// an entry of its own term. So the instant of the former may stand for that of the latter.

import (
	"bytes"
	"io"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// EarlyApply is the part of a state machine that can take an entry before its commit. It must reveal
// nothing of such an entry until CommitEntry, or until a majority has synced it (sync_notices.go).
type EarlyApply interface {
	// MayApplyEarly is called for the leader's proposal that follows the state. Its result may depend on the clock.
	MayApplyEarly(index uint64) bool
	// CommitEntry takes the place of StateMachine.Apply for an entry that was applied early.
	CommitEntry(index uint64)
	// AppendSyncObservers appends the nodes whose gateways count the syncs of the proposal at index, unless nodes has them.
	AppendSyncObservers(nodes []string, index uint64) []string
	// StartReplay returns a function that computes a state from snapshot and the committed entries after it, in the background,
	// and writes that state's snapshot to result. replaceState then makes it the current state, if it is called at all.
	StartReplay() (replay func(snapshot []byte, entries []*peerpb.RaftEntry, result io.Writer) error, replaceState func())
}

type earlyState struct {
	// proposedIndex is that of the leader's last proposal, which its log has only after the next Flush.
	proposedIndex raftlog.Index
	// last is the last entry that was applied early.
	last raftlog.Position
	// isContradicted is set once another entry has taken the place of one that was applied early.
	isContradicted bool
	// isCaptureDue stops early application, since a capture waits for it. That wait began at capturePostponedAt.
	isCaptureDue       bool
	capturePostponedAt clock.Instant
}

// GetLastProposedIndex returns the index of a leader's last entry.
func (m *Member) GetLastProposedIndex() raftlog.Index {
	return max(m.early.proposedIndex, m.node.LastPosition().Index)
}

// HasUncommittedState reports whether the state machine has entries after Applied.
func (m *Member) HasUncommittedState() bool { return m.early.last.Index > m.node.Applied().Index }

// GetStatePosition returns the last entry that the state machine has.
func (m *Member) GetStatePosition() raftlog.Position {
	if m.HasUncommittedState() {
		return m.early.last
	}
	return m.node.Applied()
}

// ApplyLastProposal applies data, which Propose has just accepted, if it could be applied early now. That precedes its
// appends, so its results can select their observers.
func (m *Member) ApplyLastProposal(data []byte) {
	if m.GetStatePosition().Index+1 == m.early.proposedIndex && m.mayApplyEarly() {
		m.applyEarly(bytes.Clone(data))
	}
}

func (m *Member) mayApplyEarly() bool {
	return m.isLeader && m.options.EarlyApply != nil && !m.early.isCaptureDue && m.options.EarlyApply.MayApplyEarly(uint64(m.GetStatePosition().Index+1))
}

// applyEarly applies data as the entry that follows the state.
func (m *Member) applyEarly(data []byte) {
	m.early.last = raftlog.Position{Term: m.node.HardState().Term, Index: m.GetStatePosition().Index + 1}
	m.options.StateMachine.Apply(uint64(m.early.last.Index), data)
}

// findEarlyData returns nil unless the log's entry that follows the state may be applied now.
// A second call may return nil even if the member has not changed, so the caller must apply the result that it has tested.
func (m *Member) findEarlyData() []byte {
	if !m.mayApplyEarly() {
		return nil
	}
	return m.node.GetEntryData(m.GetStatePosition().Index + 1)
}

// checkEarlyEntry reports whether the state agrees with the committed entry at position.
func (m *Member) checkEarlyEntry(position raftlog.Position) bool {
	if position.Index <= m.early.last.Index && position.Term != m.early.last.Term { // Guard EARLY_ROLLBACK
		m.early.isContradicted = true
	}
	return !m.early.isContradicted
}

// mayCampaign is false during a rollback or the replay of a long log, which would delay the first answer of the term.
func (m *Member) mayCampaign() bool {
	return !m.early.isContradicted && !m.node.IsReadingCommittedEntries() && m.recovery.MayCampaign(m.describeLocal())
}
