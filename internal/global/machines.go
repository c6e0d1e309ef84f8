package global

// The regional groups vouch for the voters, as the directory does for them (package machines).
//
// Invariant: the global group names a machine, or makes a second change of its voters, only after the registered
// history of some group has applied the directory that records it, or the first change.
//
// So if every group is intact and has applied nothing that this log lacks, the record in this log is good enough:
// a barred majority of its machines has ended every earlier history. Missing voters then need no attestation.
// spec/voters.pml is the model.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	viewQueryInterval = 200 * time.Millisecond
	// maxViewAge is how long the groups' replies permit the start of an unproven history.
	maxViewAge = 2 * time.Second
	// vouchingTimeout is how long an unproven leader waits for the groups before status names the nodes to attest.
	vouchingTimeout = 3 * time.Second
)

// groupViews has each group's last answer to a ViewQuery of this process.
type groupViews struct {
	bootID    uint64
	queriedAt clock.Instant
	replies   map[string]*peerpb.ViewReply
}

// query asks every replica, since any may lead. The caller repeats it.
func (g *groupViews) query(environment actor.Environment) {
	now := environment.Now()
	if g.replies == nil {
		g.bootID, g.replies = environment.Random().Uint64(), map[string]*peerpb.ViewReply{}
	} else if now.Sub(g.queriedAt) < viewQueryInterval {
		return
	}
	g.queriedAt = now
	query := &peerpb.ViewQuery{Challenge: &peerpb.Challenge{BootId: g.bootID, SentAt: int64(now)}}
	for _, node := range environment.Config().Nodes {
		if node.IsReplica() {
			environment.Send(&peerpb.Envelope{
				To: node.Name, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: actor.AllGroups,
				Body: &peerpb.Envelope_ViewQuery{ViewQuery: query},
			})
		}
	}
}

func (g *groupViews) recordReply(group string, reply *peerpb.ViewReply) {
	challenge := reply.GetChallenge()
	if g.replies != nil && challenge.GetBootId() == g.bootID &&
		challenge.GetSentAt() > g.replies[group].GetChallenge().GetSentAt() {
		g.replies[group] = reply
	}
}

// listPositions returns the view of every group of current, each from a read after since, or else nil.
func (g *groupViews) listPositions(current *meridianv1.Directory, since clock.Instant) (positions []directory.Position) {
	for _, group := range listSurvivingGroups(current) {
		reply := g.replies[group]
		if clock.Instant(reply.GetChallenge().GetSentAt()) <= max(since, 0) { // Guard EVERY_GROUP
			return nil
		}
		positions = append(positions, directory.GetPosition(reply.Position))
	}
	return positions
}

// readRecord implements replication.Options.ReadRecord. This voter's own log may be shorter than that of the next leader.
func (v *Voter) readRecord() recovery.Record {
	current := v.Directory()
	if !machines.HasUniqueMachine(current.GetVoterMembers()) || !v.environment.Config().TrustsHardwareIDs() {
		return recovery.Record{}
	}
	v.views.query(v.environment)
	positions := v.views.listPositions(current, v.environment.Now().Add(-maxViewAge))
	isInOtherLog := func(position directory.Position) bool { return position.LogID != current.LogId }
	if len(positions) == 0 || slices.ContainsFunc(positions, isInOtherLog) {
		return recovery.Record{}
	}
	record := recovery.Record{Members: current.VoterMembers.CloneVT()}
	for _, position := range positions {
		record.MinLastIndex = max(record.MinLastIndex, raftlog.Index(position.Index))
	}
	// A disk need not record that its last entries are committed, and in an idle log those clear these flags.
	for _, entry := range record.Members.Machines {
		entry.IsPending = false
	}
	return record
}

// voterRecord is a leader's progress with Directory.VoterMembers.
type voterRecord struct {
	// directoryIndex is that of a directory with the record that has recordIndex. No later one is needed to apply it.
	recordIndex    uint64
	directoryIndex protocol.DirectoryIndex
	// waitingSince is when an unproven leader first lacked the evidence for its round, and barredAt is the first
	// instant at which it knew a barred majority of the recorded machines.
	waitingSince, barredAt clock.Instant
	successors             successorState
}

// hasEndedEarlierHistories reports whether an unproven leader may start its verifying round. Until then it publishes
// nothing. Its voters may have started on the groups' word, and the earlier history may have moved on since.
func (l *leader) hasEndedEarlierHistories(now clock.Instant) bool {
	if l.promises.State().Version < directory.MachinesVersion || l.member.HasAccountedForEveryNode(now) {
		return true
	}
	state, current := &l.voterRecord, l.Directory()
	if state.waitingSince == 0 {
		state.waitingSince = now
	}
	if !machines.HasUniqueMachine(current.VoterMembers) || !l.environment.Config().TrustsHardwareIDs() {
		return false
	}
	if state.barredAt == 0 {
		if !l.hasBarredMachines(now) { // Guard VOTER_MACHINES
			return false
		}
		state.barredAt = now
	}
	l.views.query(l.environment)
	positions := l.views.listPositions(current, state.barredAt) // Guard READ_AFTER_BARRIER
	isLost := func(position directory.Position) bool { return !directory.Includes(current, position) }
	return len(positions) > 0 && !slices.ContainsFunc(positions, isLost) // Guard NO_CONTRADICTION
}

func (l *leader) hasBarredMachines(now clock.Instant) bool {
	l.member.QueryBarriers(now)
	record, barredCount := l.Directory().VoterMembers, 0
	for node, machineIDs := range l.member.ListBarredMachines(now) {
		if machines.Identifies(machines.Find(record, node), machineIDs) {
			barredCount++
		}
	}
	// The earlier history's voters are the recorded ones, or differ from them by one.
	return 2*barredCount > len(record.Nodes)
}

// addUnaccountedNodes names the nodes for whose attestation an unproven leader waits.
func (l *leader) addUnaccountedNodes(status *meridianv1.NodeStatus, now clock.Instant) {
	if since := l.voterRecord.waitingSince; since != 0 && !l.isTermStartProposed && now.Sub(since) >= vouchingTimeout {
		awaited, unverified := l.member.ListUnaccountedNodes(now)
		replication.DescribeWait(status.Consensus, awaited, unverified)
	}
	l.addSuccessors(status, now)
}

// isVoterRecordApplied reports whether the global group may act on its record.
func (l *leader) isVoterRecordApplied() bool {
	state, current := &l.voterRecord, l.Directory()
	if !machines.HasUniqueMachine(current.VoterMembers) || len(listSurvivingGroups(current)) == 0 {
		state.directoryIndex = 0
		return true // No group can vouch for it.
	}
	if state.directoryIndex == 0 || state.recordIndex != current.VoterMembers.Index {
		state.recordIndex, state.directoryIndex = current.VoterMembers.Index, protocol.DirectoryIndex(current.Index)
	}
	return l.reports.IsAppliedByAGroup(current, state.directoryIndex) // Guard GROUP_APPLIES
}

// syncVoterRecord takes the next step toward a record that has each voter's machine.
func (l *leader) syncVoterRecord() {
	if !l.hasStartedTerm() || !l.member.IsHistoryProven() {
		return
	}
	if command := l.promises.State().PlanVoterMembers(l.member.ListVoters(), l.member.RequestMachines()); command != nil {
		l.proposeCommand(command)
	}
	if l.isVoterRecordApplied() {
		l.member.NameMachines(l.Directory().VoterMembers)
	}
}

// mayChangeVoters implements replication.Options.MayChangeVoters.
func (v *Voter) mayChangeVoters(string) bool {
	record := v.Directory().GetVoterMembers()
	return !machines.HasUniqueMachine(record) ||
		v.leader != nil && v.hasStartedTerm() && slices.Equal(record.Nodes, v.member.ListVoters()) &&
			v.leader.isVoterRecordApplied() // Guard ONE_VOTER_CHANGE
}
