package global

import (
	"fmt"
	"path/filepath"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/removalgate"
)

// groupName is the name of the consensus group and of its subdirectory.
const groupName = "global"

// Initialize formats the voter's part of the data directory of node. Every voter must
// be given the same topology and previous, which delegation.NewState describes.
// hasTokenFloor is set if the operator has stated that previous.TokenLimit may be ahead of the wall clock.
func Initialize(fs vfs.FS, cfg *config.Config, node *config.Node, previous *meridianv1.Directory, hasTokenFloor bool) error {
	state, err := delegation.NewState(cfg, previous)
	if err != nil {
		return err
	}
	if hasTokenFloor {
		state.StartClockAtTokenFloor()
	}
	snapshot, err := delegation.EncodeState(state)
	if err != nil {
		return err
	}
	identity := storage.Identity{Cluster: cfg.Cluster, Generation: cfg.Generation, Group: groupName, Node: node.Name}
	storeDirectory := filepath.Join(node.DataDirectory, groupName)
	if err := replication.Initialize(fs, storeDirectory, identity, cfg.ListVoters(), snapshot); err != nil {
		return err
	}
	_ = fs.CreateStartMarker(storeDirectory, nameStartMarker(cfg, node)) // A start without it is safe, and its leader logs the cost.
	return nil
}

// Environment adds the wall clock, which only a voter may read.
type Environment interface {
	actor.Environment
	// WallTime may be wrong, and may jump in either direction.
	WallTime() time.Time
}

// Voter is the actor of a voter or witness.
type Voter struct {
	environment Environment
	member      *replication.Member
	promises    *delegation.PromiseTable
	acceptor    *acceptor.Acceptor
	// leader is nil unless this voter leads the global group.
	leader   *leader
	counters map[string]uint64
	upgrade  upgradeState

	wallClockBaseline wallClockBaseline
	// highestMedian is the highest wall clock that this process has computed as a leader, or applied from the log.
	highestMedian int64

	// isFirstStart is set if no other process has used the store since init (first_start.go).
	isFirstStart bool
	// hasFailed keeps the rest of the current Flush from building on a skipped entry.
	hasFailed bool
	// replayCost is the number of namespaces, summed over the entries since the last snapshot.
	replayCost  int
	publication publicationState
	replicaSet  replicaSet
	transfers   latestTransfers
	removals    removalgate.Gate
	// unlistedUntil has the last instant at which each unlisted node may have run during the current recovery.
	unlistedUntil             map[unlistedSender]clock.Instant
	awaitsUnlistedConnections bool
	// hasRepeatedRound is set if a group may have registered beside such a node, so that being intact proves nothing.
	hasRepeatedRound    bool
	barredByAttestation map[replicaID]bool
	recoveryTimer       delegation.RecoveryTimer
	views               groupViews
}

// Open starts the voter from its data directory.
func Open(environment Environment, fs vfs.FS, tuning replication.Tuning) (*Voter, error) {
	node := environment.Node()
	v := &Voter{environment: environment, counters: newCounters(), unlistedUntil: map[unlistedSender]clock.Instant{}, barredByAttestation: map[replicaID]bool{}}
	v.promises = delegation.NewPromiseTable(node.Name, func() clock.Drift { return environment.Config().Timing.MaxClockDrift }, environment.Now())
	v.publication.lacksDeltas = map[string]bool{}
	v.sampleWallClock() // Sets the baseline.
	var err error
	v.member, err = replication.Open(replication.Options{
		Environment:          environment,
		Role:                 meridianv1.Role_ROLE_VOTER,
		Group:                groupName,
		FS:                   fs,
		Directory:            filepath.Join(node.DataDirectory, groupName),
		StateMachine:         stateMachine{v},
		ElectionTimeout:      environment.Config().Timing.GlobalElectionTimeout,
		CampaignsLast:        node.Witness,
		PausesWhenUnanswered: true,
		Tuning:               tuning,
		MayChangeVoters:      v.mayChangeVoters,
		ReadRecord:           v.readRecord,
		EditAdminReply:       v.shortenAdminReply,
		// A superseded voter keeps acknowledging the leases whose terms name it.
		IsPredecessorEffective: func() bool { return v.acceptor.IsPredecessorEffective() },
	})
	if err != nil {
		return nil, fmt.Errorf("open the global log: %w", err)
	}
	v.isFirstStart = fs.ConsumeStartMarker(filepath.Join(node.DataDirectory, groupName), nameStartMarker(environment.Config(), node))
	v.acceptor = acceptor.New(environment, v.member, v.promises.Promises)
	return v, nil
}

// Member returns the voter's member of the global consensus group.
func (v *Voter) Member() *replication.Member { return v.member }

// Directory returns the applied directory, or nil if the voter has not joined.
func (v *Voter) Directory() *meridianv1.Directory { return v.promises.State().GetDirectory() }

// HasEarlierCluster reports whether the voter has a log, other than that of a first cluster which has not served yet.
func (v *Voter) HasEarlierCluster() bool {
	return v.Directory() != nil && !v.promises.State().HasNoPredecessor
}

// Receive implements actor.Actor.
func (v *Voter) Receive(envelope *peerpb.Envelope) {
	if envelope.FromRole == meridianv1.Role_ROLE_REPLICA {
		v.observeSender(unlistedSender{envelope.From, envelope.FromGroup, true})
	}
	if directory.IsLogScoped(envelope) && envelope.GlobalLogId != v.Directory().GetLogId() {
		return
	}
	switch body := envelope.Body.(type) {
	case *peerpb.Envelope_Replication:
		v.member.Receive(envelope.From, body.Replication)
	case *peerpb.Envelope_LeaseRequest:
		v.acceptor.AnswerLeaseRequest(envelope)
	case *peerpb.Envelope_RenewalSuspension:
		v.acceptor.SuspendRenewals(body.RenewalSuspension, v.environment.Now())
	case *peerpb.Envelope_DirectoryQuery:
		v.inferReplicaVersion(envelope, body.DirectoryQuery)
		v.answerDirectoryQuery(envelope, body.DirectoryQuery)
	case *peerpb.Envelope_HistoryRemovalReply:
		v.removals.ReceiveReply(envelope.From, body.HistoryRemovalReply, v.environment.Now())
	case *peerpb.Envelope_AcceptorReport:
		if v.leader != nil {
			v.leader.receiveAcceptorReport(envelope)
		}
	case *peerpb.Envelope_NamespaceReport:
		if v.leader != nil && v.isFromReplica(envelope, body.NamespaceReport.GetGroup()) {
			v.leader.receiveNamespaceReport(body.NamespaceReport)
		}
	case *peerpb.Envelope_LogRegistration:
		if v.leader != nil && v.isFromReplica(envelope, body.LogRegistration.GetGroup()) {
			v.leader.proposeLogRegistration(body.LogRegistration)
		}
	case *peerpb.Envelope_RecoveryReport:
		if v.leader != nil && v.isFromReplica(envelope, body.RecoveryReport.GetGroup().GetName()) {
			v.leader.receiveRecoveryReport(body.RecoveryReport)
		}
	case *peerpb.Envelope_ViewReply:
		v.views.recordReply(actor.GetSenderGroup(v.environment.Config(), envelope), body.ViewReply)
	case *peerpb.Envelope_LoadReport:
		if v.leader != nil {
			v.leader.coordinator.ObserveLoad(actor.GetSenderGroup(v.environment.Config(), envelope), body.LoadReport, v.environment.Now())
		}
	case *peerpb.Envelope_WallClockQuery:
		v.answerWallClockQuery(envelope.From, body.WallClockQuery)
	case *peerpb.Envelope_WallClockReply:
		if v.leader != nil {
			v.leader.recordWallClock(envelope.From, body.WallClockReply)
		}
	case *peerpb.Envelope_VersionReport:
		v.receiveVersionReport(envelope, body.VersionReport)
	case *peerpb.Envelope_AdminCall:
		v.handleAdminCall(body.AdminCall)
	}
}

// Tick implements actor.Actor.
func (v *Voter) Tick() {
	v.refreshReplicaSet(v.environment.Now())
	v.member.Tick()
	if v.mayCatchUp() {
		v.acceptor.RequestCatchUp()
	}
	v.tickUpgrade()
	v.removals.Tick(v.environment)
}

// Flush implements actor.Actor.
func (v *Voter) Flush() {
	v.member.Flush()
	if v.member.TakeSupersession() { // A prefix of the log can have an epoch whose expiry the other process has confirmed.
		v.acceptor.InterruptPromises()
	}
	if v.member.SyncCatchUp(v.acceptor.IsCaughtUp()) {
		v.acceptor.MarkCaughtUp()
	}
	v.publishDirectory()
	if leader, now := v.member.Leader(), v.environment.Now(); v.acceptor.IsReportDue(leader, now) {
		v.acceptor.SendReport(leader, &peerpb.AcceptorReport{RecoveryBarrier: v.describeRecoveryBarrier(now)}, now)
	}
	// The second flush sends the proposals that follow from what the first applied.
	if v.leader != nil {
		if hasProposed := v.leader.proposeDueCommands(); v.leader.proposeMoveBatch() || hasProposed {
			v.member.Flush()
		}
	}
}

func (v *Voter) isFromReplica(envelope *peerpb.Envelope, group string) bool {
	sender, _ := acceptor.IdentifySender(v.environment.Config(), envelope)
	return sender.Group != "" && sender.Group == group
}
