package regional

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// entryLimits says when a leader proposes its pending commands.
type entryLimits struct {
	// fullSize is the size at which an entry takes no more commands.
	fullSize int
	// maxUnappliedCount bounds the pipeline of full entries. Smaller ones follow pacing.
	maxUnappliedCount int
	pacing            flowcontrol.Pacing
}

var (
	defaultEntryLimits = entryLimits{128 << 10, 16, flowcontrol.GetLeaderPacing()}
	// Larger entries save pipelined traffic a fifth of its CPU (journal/pipelined-throughput.md).
	bulkEntryLimits = entryLimits{512 << 10, 8, flowcontrol.GetBulkLeaderPacing()}
)

// minBulkSize is the size of the unapplied and pending commands from which bulkEntryLimits apply.
// While other identities send sparse requests, flow control keeps bulk traffic far below it.
const minBulkSize = 256 << 10

func (l *leadership) getEntryLimits() entryLimits {
	size := l.pendingSize
	for _, proposed := range l.proposals {
		size += proposed.size
	}
	if size >= minBulkSize && slices.ContainsFunc(l.pendingCommands, func(command *statepb.Command) bool { return command.GetBatch().GetHasBulk() }) {
		return bulkEntryLimits
	}
	return defaultEntryLimits
}

const maxSyncWait = 2 * time.Millisecond

// proposal describes an entry that the leader has not applied yet.
type proposal struct {
	commandCount, size int
	proposedAt         clock.Instant
}

// leadership is what a replica keeps only for one term as leader.
type leadership struct {
	startedAt clock.Instant

	// version is the format version of the state after the last proposed entry.
	version        uint32
	versionReports replication.VersionReports

	pendingCommands []*statepb.Command
	pendingSize     int
	proposals       []proposal
	pacer           flowcontrol.Pacer
	reclaims        reclaimPacer
	reads, renewals readQueue
	// sharedRenewals has the segments of the renewals whose confirmation is in progress.
	sharedRenewals [][]byte
	voterAges      voterAges
	links          map[string]*gatewayLink
	demand         flowcontrol.DemandTracker

	// isAwaitingSuccessor delays the next entry (handoff.go).
	isAwaitingSuccessor bool

	// encodedEntry is the buffer of the last proposal.
	encodedEntry        []byte
	adoption            adoptionState
	registrationSentAt  clock.Instant
	membersWarnedAt     clock.Instant
	globalVersionSentAt clock.Instant
	watchersExpiredAt   clock.Instant
	moves               moveState
	load                loadMeter
}

// SetLeadership implements replication.StateMachine. A deposed leader drops its
// batches; gateways send them again when they learn of the next leader.
func (r *Replica) SetLeadership(isLeader bool) {
	if !isLeader {
		r.leadership = nil
		r.state.DropElectionSets()
		return
	}
	now := r.environment.Now()
	r.checkRecordScope(now)
	r.leadership = &leadership{startedAt: now, version: r.state.Version(), voterAges: r.newVoterAges()}
	r.leadership.adoption.queued = directory.GetPosition(r.state.View())
	r.state.StartLeading(now)
	r.leases.startLeading(now)
	if r.state.LogID() == 0 {
		r.queueCommand(&statepb.Command{Kind: &statepb.Command_SetLogId{SetLogId: r.environment.Random().Uint64() | 1}})
	}
	for _, gateway := range r.environment.Config().SelectNodes((*config.Node).IsGateway) {
		r.sendLeaderInfo(gateway, 0)
	}
}

func (r *Replica) queueCommand(command *statepb.Command) {
	r.leadership.pendingCommands = append(r.leadership.pendingCommands, command)
	r.leadership.pendingSize += command.SizeVT()
}

// getLongestSessionWait returns a time after which every session has expired,
// unless it was renewed.
func (r *Replica) getLongestSessionWait() time.Duration {
	return r.environment.Config().Timing.MaxClockDrift.Stretch(clock.FromMilliseconds(r.state.View().LongestDurationMs))
}

func (r *Replica) tickLeadership(now clock.Instant) {
	leader := r.leadership
	leader.isAwaitingSuccessor = false
	// Renewals share one confirmation per tick. Their latency does not matter,
	// and a confirmation costs as much as hundreds of renewals.
	r.shareRenewals()

	if now.Sub(leader.watchersExpiredAt) > protocol.WatchSubscriptionTTL {
		leader.watchersExpiredAt = now
		for _, table := range r.state.Tables() {
			table.ExpireWatchers(now)
		}
	}
	timeouts := r.state.ListTimeoutCommands(r.refreshContext())
	r.state.PushThrottledChanges(&r.context)
	r.outbox.flush(peerpb.Lane_LANE_DATA)
	for _, command := range timeouts {
		r.queueCommand(command)
	}

	r.requestEpochs(now)
	r.registerLog(now)
	r.reportGlobalVersion(now)
	r.reportRecovery()
	r.reportLoad(now)
	r.spreadLeaders(now)
}

// flushLeadership reports whether it gave the Raft member more work.
func (r *Replica) flushLeadership() bool {
	r.adoptDirectory()
	r.discardEarlierMoves()
	if r.isRegistered() {
		r.advanceMoves()
	}
	hasReads := r.confirmReads(&r.leadership.reads, len(r.leadership.reads.waiting), peerpb.Lane_LANE_DATA, func() {})
	return r.proposeCommands() || hasReads
}

func (r *Replica) proposeCommands() (hasProposed bool) {
	if !r.state.MayNeedReclaim() {
		r.leadership.reclaims = reclaimPacer{}
	}
	for leader := r.leadership; r.isEntryDue(); hasProposed = true {
		count, size, fullSize := 0, 0, leader.getEntryLimits().fullSize
		for ; count < len(leader.pendingCommands) && size < fullSize; count++ {
			size += leader.pendingCommands[count].SizeVT()
		}
		commands := leader.pendingCommands[:count:count]
		if r.state.MayNeedReclaim() {
			budget := leader.reclaims.takeBudget(r.environment.Now(), r.state.NeedsUrgentReclaim())
			commands = append(commands, &statepb.Command{Kind: &statepb.Command_Reclaim{Reclaim: budget}})
		}
		leader.encodedEntry = lockstate.EncodeEntry(leader.encodedEntry, leader.version, commands)
		if !r.member.Propose(leader.encodedEntry) {
			return hasProposed
		}
		clear(leader.pendingCommands[:count])
		leader.pendingCommands, leader.pendingSize = leader.pendingCommands[count:], leader.pendingSize-size
		leader.recordProposal(count, size, r.environment.Now())
	}
	return hasProposed
}

func (r *Replica) isEntryDue() bool {
	switch leader, limits := r.leadership, r.leadership.getEntryLimits(); {
	case leader.pendingSize >= limits.fullSize:
		return len(leader.proposals) < limits.maxUnappliedCount
	case len(leader.pendingCommands) > 0:
		return !leader.isAwaitingSuccessor && !r.isAwaitingSync() && leader.pacer.IsDue(limits.pacing, r.environment.Now())
	default:
		return r.state.MayNeedReclaim() && len(leader.proposals) == 0
	}
}

func (l *leadership) recordProposal(commandCount, size int, now clock.Instant) {
	l.proposals = append(l.proposals, proposal{commandCount, size, now})
	l.pacer.AddBatch(commandCount, now)
}

func (l *leadership) finishOldestProposal(now clock.Instant) {
	if len(l.proposals) > 0 {
		l.pacer.RemoveBatch(l.proposals[0].commandCount, now.Sub(l.proposals[0].proposedAt))
		l.proposals = slices.Delete(l.proposals, 0, 1)
	}
}
