package regional

// The leader applies an entry during its sync, if all its effects outside the state pass through the outbox, which
// holds them until a majority has synced it (held_replies.go). Any other entry waits for its commit, and so do those behind it.

import (
	"io"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// maxEarlyCommitLatency is the commit latency above which the leader applies nothing early.
// Reads wait for an entry that was applied early, and the gain would be negligible.
const maxEarlyCommitLatency = 100 * time.Millisecond

// earlyTerms is zero for a proposal that must wait for its commit.
type earlyTerms struct {
	mayApplyEarly bool
	// observers are the gateways that count its syncs.
	observers []string
	// isUnsent is set while the proposal is applied before its appends.
	isUnsent bool
}

// earlyView caches whether view lets the leader apply entries early.
type earlyView struct {
	view      *meridianv1.Directory
	isAllowed bool
}

func (r *Replica) getEarlyTerms(commands []*statepb.Command) (terms earlyTerms) {
	leader := r.leadership
	isBehindOtherEntry := len(leader.proposals) > 0 && !leader.proposals[len(leader.proposals)-1].mayApplyEarly
	if leader.commitLatency > maxEarlyCommitLatency || !r.isEarlyApplyAllowed() {
		return earlyTerms{}
	}
	for _, command := range commands {
		switch kind := command.Kind.(type) {
		case *statepb.Command_Batch:
			if kind.Batch.AcceptsEarlyReply && !isBehindOtherEntry && !slices.Contains(terms.observers, kind.Batch.Gateway) {
				terms.observers = append(terms.observers, kind.Batch.Gateway)
			}
		case *statepb.Command_Expire, *statepb.Command_Disconnect, *statepb.Command_SetStale, *statepb.Command_Suspend,
			*statepb.Command_Reclaim, *statepb.Command_TrimTombstones, *statepb.Command_EndRetention,
			*statepb.Command_CopyChunk, *statepb.Command_AcknowledgeCopies:
		default:
			return earlyTerms{} // Guard EARLY_COMMANDS
		}
	}
	terms.mayApplyEarly = true
	return terms
}

// isEarlyApplyAllowed is false while a member may be unable to send sync notices, or a table is moving.
func (r *Replica) isEarlyApplyAllowed() bool {
	if view, cached := r.state.View(), &r.leadership.earlyView; cached.view != view {
		cached.view, cached.isAllowed = view, !slices.ContainsFunc(view.Namespaces, func(namespace *meridianv1.Namespace) bool {
			return namespace.Move != nil // Guard EARLY_TABLES
		})
	}
	return r.leadership.earlyView.isAllowed && r.state.Version() >= lockstate.SyncNoticeVersion
}

// applyShortProposal applies the last proposal before its appends if that hardly delays them. The gateway of a waiter
// that it grants a lock can then count its syncs too.
func (r *Replica) applyShortProposal() {
	if leader := r.leadership; len(leader.encodedEntry) < LongEntrySize {
		proposed := &leader.proposals[len(leader.proposals)-1]
		proposed.isUnsent = true
		r.member.ApplyLastProposal(leader.encodedEntry)
		proposed.isUnsent = false
	}
}

// findProposal returns nil unless this replica leads, and has proposed the uncommitted entry at index.
func (r *Replica) findProposal(index uint64) *proposal {
	if r.leadership != nil {
		for i := range r.leadership.proposals {
			if proposed := &r.leadership.proposals[i]; proposed.index == index {
				return proposed
			}
		}
	}
	return nil
}

// getUncommittedSince returns when the first uncommitted entry of the state was proposed, or 0.
func (r *Replica) getUncommittedSince() clock.Instant {
	if r.leadership == nil || !r.member.HasUncommittedState() {
		return 0
	}
	return r.leadership.proposals[0].proposedAt
}

// isEarlyEntryStalled reports whether responses would only accumulate in the outbox.
func (r *Replica) isEarlyEntryStalled() bool {
	proposedAt := r.getUncommittedSince()
	return proposedAt != 0 && r.environment.Now().Sub(proposedAt) > maxEarlyCommitLatency
}

func (r *Replica) releaseReplies() {
	if len(r.outbox.holding) > 0 {
		r.outbox.releaseReplies(r.member.GetSyncQuorum())
	}
}

// earlyApplier implements replication.EarlyApply.
type earlyApplier struct{ *Replica }

func (r earlyApplier) MayApplyEarly(index uint64) bool {
	proposed := r.findProposal(index)
	return proposed != nil && proposed.mayApplyEarly && r.isEarlyApplyAllowed() && !r.isEarlyEntryStalled()
}

func (r earlyApplier) CommitEntry(index uint64) {
	if r.leadership != nil {
		r.leadership.finishOldestProposal(r.environment.Now())
		r.outbox.recordCommit(index)
		r.releaseReplies()
	}
}

func (r earlyApplier) AppendSyncObservers(nodes []string, index uint64) []string {
	if proposed := r.findProposal(index); proposed != nil {
		for _, node := range proposed.observers {
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func (r earlyApplier) StartReplay() (replay func([]byte, []*peerpb.RaftEntry, io.Writer) error, replaceState func()) {
	context := &lockstate.Context{
		Now: r.environment.Now(), Drift: r.environment.Config().Timing.MaxClockDrift, Region: r.context.Region,
		GetGatewayID:       func(string) lockstate.GatewayID { return 0 },
		GetLeaseAnswerTime: func(meridianv1.Policy) clock.Instant { return 0 },
	}
	var state *lockstate.State
	replay = func(snapshot []byte, entries []*peerpb.RaftEntry, result io.Writer) (err error) {
		decoder := &lockstate.SnapshotDecoder{}
		if _, err = decoder.Write(snapshot); err == nil {
			state, err = decoder.FinishState(context.Now)
		}
		for i := 0; err == nil && i < len(entries); i++ {
			context.Index = entries[i].Index
			err, entries[i] = state.Apply(context, entries[i].Data), nil
		}
		if err != nil {
			return err
		}
		return state.CaptureSnapshot()(result)
	}
	return replay, func() {
		r.state = state
		state.RecordAllSessions(r.environment.Now()) // Only the replaced state has the renewals since the start. Guard ROLLBACK_RECORDS_ALL
	}
}
