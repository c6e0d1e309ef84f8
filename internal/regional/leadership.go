package regional

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// An entry of minOverlappingEntrySize is worth its messages, so it does not wait for the leader's log write.
	minOverlappingEntrySize = 4 << 10
	// maxSyncWait bounds the time between entries while the leader's disk is slow.
	maxSyncWait = 2 * time.Millisecond
)

// proposal describes an entry that the leader does not know to be committed.
type proposal struct {
	index uint64
	earlyTerms
	commandCount, size int
	proposedAt         clock.Instant
	entry              flowcontrol.LoggedEntry
	importSize         int
}

// leadership is what a replica keeps only for one term as leader.
type leadership struct {
	startedAt, tickedAt clock.Instant

	// version is the format version of the state after the last proposed entry.
	version        uint32
	versionReports replication.VersionReports

	writes          flowcontrol.WriteQueue
	imports         flowcontrol.ImportQueue
	pendingCommands []*statepb.Command
	pendingSize     int
	// deferredUntil is 0 unless deferWaiters has delayed pendingCommands.
	deferredUntil clock.Instant
	proposals     []proposal
	commitLatency time.Duration
	pacer         flowcontrol.Pacer
	reclaims      reclaimPacer
	reads         readQueue
	renewals      renewalState
	voterAges     voterAges
	crashedSets   crashedSetSender
	links         map[string]*gatewayLink
	demand        flowcontrol.DemandTracker
	// lapsedPolicies is what the gateways were last told.
	lapsedPolicies uint32

	// isReplacingHistory is set once a StartHistory command is queued.
	isReplacingHistory bool

	// encodedEntry is the buffer of the last proposal.
	encodedEntry        []byte
	view                viewState
	earlyView           earlyView
	registrationSentAt  clock.Instant
	membersWarnedAt     clock.Instant
	globalVersionSentAt clock.Instant
	watchersExpiredAt   clock.Instant
	moves               moveState
	copies              copyState
	load                loadMeter
}

// SetLeadership implements replication.StateMachine. A deposed leader drops its
// batches; gateways send them again when they learn of the next leader.
func (r *Replica) SetLeadership(isLeader bool) {
	if !isLeader {
		r.leadership = nil
		r.outbox.dropHeldReplies()
		r.state.DropElectionSets()
		r.state.StopCopies()
		return
	}
	now := r.environment.Now()
	r.checkRecordScope(now)
	r.leadership = &leadership{startedAt: now, version: r.state.Version(), voterAges: r.newVoterAges()}
	r.leadership.view = viewState{queued: directory.GetPosition(r.state.View()), source: r.state.View()}
	r.state.RecordReceipt(r.member.GetReceiptTime())
	r.state.StartLeading(now)
	r.leases.startLeading(now)
	if r.state.LogID() == 0 {
		r.queueCommand(&statepb.Command{Kind: &statepb.Command_SetLogId{SetLogId: r.environment.Random().Uint64() | 1}})
	}
	r.announceLeadership(r.getLapsedPolicies(now))
}

func (r *Replica) queueCommand(command *statepb.Command) {
	r.leadership.pendingCommands = append(r.leadership.pendingCommands, command)
	r.leadership.pendingSize += command.SizeVT()
}

// maxTickInterval is the time between two ticks above which the leader counts as paused.
const maxTickInterval = 150 * time.Millisecond

func (r *Replica) tickLeadership(now clock.Instant) {
	leader := r.leadership
	// Renewals share one confirmation per tick. Their latency does not matter,
	// and a confirmation costs as much as hundreds of renewals.
	r.shareRenewals()
	leader.demand.RecordQueue(r.getQueueSizes(), &r.applyMeter, now)

	if now.Sub(leader.watchersExpiredAt) > protocol.WatchSubscriptionTTL {
		leader.watchersExpiredAt = now
		for _, table := range r.state.ActiveTables() {
			table.ExpireWatchers(now)
		}
	}
	// After a pause, the answers to probes may still be unread. Guard PROBE_OUTLASTS_PAUSE.
	if leader.tickedAt != 0 && now.Sub(leader.tickedAt) > maxTickInterval {
		r.context.StallStart, r.context.StallEnd = leader.tickedAt, now
	}
	leader.tickedAt = now
	timeouts := r.state.ListTimeoutCommands(r.refreshContext())
	r.context.BudgetShift = getNextBudgetShift(r.context.BudgetShift, r.environment.Now().Sub(r.context.Now))
	r.state.PushThrottledChanges(&r.context)
	r.outbox.flush(peerpb.Lane_LANE_DATA)
	r.outbox.confirmEarlyReplies()
	reclaimBudget := min(getReclaimBudget(leader.commitLatency, initialReclaimInterval), r.reclaimMeter.getMaxBudget())
	for _, command := range appendFirstReclaim(timeouts, reclaimBudget) {
		r.queueCommand(command)
	}

	r.tickCopies(now)
	r.sendTableReports(now)
	r.sendCrashedSets(now)
	r.registerLog(now)
	r.reportGlobalVersion(now)
	r.reportRecovery()
	r.reportLapsedPolicies(now)
	r.reportLoad(now)
	r.spreadLeaders(now)
}

// flushLeadership reports whether it gave the Raft member more work for this pass.
func (r *Replica) flushLeadership(isSliceOver bool) bool {
	r.applyDirectory()
	r.createPendingTables()
	r.discardEarlierMoves()
	if r.isRegistered() {
		r.advanceMoves()
	}
	r.flushCopies()
	hasReads := !r.isEarlyEntryStalled() && r.confirmReads()
	if isSliceOver {
		r.environment.ScheduleFlush(0)
		return false
	}
	return r.proposeCommands() || hasReads
}

func (r *Replica) proposeCommands() (hasProposed bool) {
	if !r.state.MayNeedReclaim() {
		r.leadership.reclaims = reclaimPacer{}
	}
	r.queueWaitingWrites()
	for leader := r.leadership; r.isEntryDue(); hasProposed = true {
		count, size, bulkSize, importSize := 0, 0, 0, 0
		for ; count < len(leader.pendingCommands) && size < r.getFullEntrySize(); count++ {
			r.divideLongBatch(count)
			size += leader.pendingCommands[count].SizeVT()
			bulkSize += flowcontrol.GetBulkSize(leader.pendingCommands[count].GetBatch())
			importSize += flowcontrol.GetImportSize(leader.pendingCommands[count].GetImportChunk())
		}
		commands := leader.pendingCommands[:count:count]
		if r.state.MayNeedReclaim() {
			budget := min(leader.reclaims.takeBudget(r.environment.Now(), r.state.NeedsUrgentReclaim()), r.reclaimMeter.getMaxBudget())
			commands = append(commands, &statepb.Command{Kind: &statepb.Command_Reclaim{Reclaim: budget}})
		}
		r.context.Stamp = r.getEntryStamp()
		leader.encodedEntry = r.state.EncodeLeaderEntry(r.refreshClock(), leader.encodedEntry, leader.version, commands)
		if !r.member.Propose(leader.encodedEntry) {
			return hasProposed
		}
		terms := r.getEarlyTerms(commands)
		clear(leader.pendingCommands[:count])
		leader.pendingCommands, leader.pendingSize = leader.pendingCommands[count:], leader.pendingSize-size
		r.recordProposal(count, bulkSize, importSize, terms)
		r.applyShortProposal()
		r.queueWaitingWrites()
	}
	return hasProposed
}

func (r *Replica) isEntryDue() bool {
	switch leader := r.leadership; {
	case r.isEntryFull():
		return !r.isPipelineFull()
	case len(leader.pendingCommands) > 0:
		return !r.isAwaitingSync() && leader.pacer.IsDue(flowcontrol.GetLeaderPacing(), r.environment.Now()) && !r.deferWaiters()
	default:
		return len(leader.proposals) == 0 && (r.state.MayNeedReclaim() || r.state.NeedsClockEntry(r.refreshClock()) || r.needsIdleEntry())
	}
}

// isAwaitingSync reports whether a small entry would only queue behind the log write in progress. All commands
// that arrive during that write then share one entry, and one message to each follower. A slow disk
// delays no entry once the followers have committed the earlier ones.
func (r *Replica) isAwaitingSync() bool {
	leader := r.leadership
	return leader.pendingSize < minOverlappingEntrySize && len(leader.proposals) > 0 && r.member.IsWriting() &&
		r.environment.Now().Sub(leader.pacer.SentAt()) < maxSyncWait
}

func (r *Replica) recordProposal(commandCount, bulkSize, importSize int, terms earlyTerms) {
	l, now := r.leadership, r.environment.Now()
	next := proposal{uint64(r.member.GetLastProposedIndex()), terms, commandCount, len(l.encodedEntry), now, l.writes.RecordProposal(len(l.encodedEntry), bulkSize), importSize}
	l.proposals, l.deferredUntil = append(l.proposals, next), 0
	l.imports.RecordProposal(importSize)
	l.pacer.AddBatch(commandCount, now)
}

func (l *leadership) finishOldestProposal(now clock.Instant) {
	if len(l.proposals) > 0 {
		l.commitLatency = now.Sub(l.proposals[0].proposedAt)
		l.pacer.RemoveBatch(l.proposals[0].commandCount, l.commitLatency)
		l.writes.RecordApply(l.proposals[0].entry, l.commitLatency)
		l.imports.RecordApply(l.proposals[0].importSize)
		l.proposals = slices.Delete(l.proposals, 0, 1)
	}
}
