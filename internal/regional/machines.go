package regional

// The directory records each voter's machine (package machines), and the registered history counts no other.
// So a majority of those machines that is barred at one instant has ended that history, whatever their disks
// contain, and whatever the silent replicas do. A new history needs that evidence before its wait starts, which
// also precedes its acceptors and its registration. It first names the same machines, so that the next can end it.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxRecordAge is how long a confirmed directory permits the start of a new history.
	maxRecordAge = 2 * time.Second
	// machineQuorumTimeout is how long a new leader collects the replies of barred nodes before it asks for an attestation instead.
	machineQuorumTimeout = time.Second
)

// getRecord returns the group's voters and machines in the applied directory, or nil.
func (r *Replica) getRecord() *meridianv1.GroupMembers { return r.state.Group().GetMembers() }

// readRecord implements replication.Options.ReadRecord. A recovering global log may have lost a change of the record.
func (r *Replica) readRecord() recovery.Record {
	current := r.directory.Current()
	group := directory.FindGroup(current, r.group)
	if !machines.HasUniqueMachine(group.GetMembers()) {
		return recovery.Record{}
	}
	r.directory.RequestConfirmation()
	isConfirmed := r.directory.IsConfirmedSince(max(r.environment.Now().Add(-maxRecordAge), 0))
	if !isConfirmed || current.Recovery != nil || group.LogId != r.state.LogID() || group.Destroyed {
		return recovery.Record{}
	}
	if !r.environment.Config().TrustsHardwareIDs() && !r.maySucceedHistory(current) { // Guard MACHINE_SETTING
		return recovery.Record{}
	}
	return recovery.Record{Members: group.Members}
}

// maySucceedHistory reports whether a new history could register although the earlier one may still run, with the original of
// a clone (delegation/succession.go). Until its namespaces are taken over, the group can still regain its locks by waiting.
func (r *Replica) maySucceedHistory(current *meridianv1.Directory) bool {
	return current.Version >= directory.SuccessionVersion &&
		!slices.ContainsFunc(current.Namespaces, func(namespace *meridianv1.Namespace) bool { return namespace.Group == r.group })
}

// nameMachines lets an unregistered history keep its other machines for as long as it lacks the recorded ones.
// It must still apply the directory in which an attestation has erased the record.
func (r *Replica) nameMachines(now clock.Instant) {
	if r.leadership == nil || !r.member.IsHistoryProven() || r.state.Group().GetLogId() != r.state.LogID() ||
		r.member.HasNamedMachines(r.getRecord()) {
		return
	}
	if r.isRegistered() || r.hasBarredMajority(now) {
		r.member.NameMachines(r.getRecord())
	}
}

// listUnbarredMachines returns the recorded voters that were not barred on their machines at one recent instant.
func (r *Replica) listUnbarredMachines(now clock.Instant) []string {
	r.member.QueryBarriers(now)
	record, barred := r.getRecord(), r.member.ListBarredMachines(now)
	return slices.DeleteFunc(slices.Clone(record.GetNodes()), func(node string) bool {
		machineIDs, isBarred := barred[node]
		return isBarred && machines.Covers(machines.Find(record, node), machineIDs)
	})
}

// hasBarredMajority is true of a record without machines, for which the start of the history has accounted for every node.
func (r *Replica) hasBarredMajority(now clock.Instant) bool {
	record := r.getRecord()
	return len(record.GetMachines()) == 0 || 2*len(r.listUnbarredMachines(now)) < len(record.Nodes)
}

// hasBarredMachines also allows for a clone. An attestation adds to that margin, but replaces no machine of the majority.
func (r *Replica) hasBarredMachines(now clock.Instant) bool {
	record := r.getRecord()
	if len(record.GetMachines()) == 0 {
		return true
	}
	unbarred := r.listUnbarredMachines(now)
	mayRun := func(node string) bool { return slices.Contains(unbarred, node) && !r.member.IsAttested(node) }
	return r.hasBarredMajority(now) && machines.LacksMajority(record, mayRun, r.environment.Config().TrustsHardwareIDs())
}

// hasMachineQuorum reports whether this history has ended the earlier ones, and counts only the recorded machines.
func (r *Replica) hasMachineQuorum(now clock.Instant) bool {
	record := r.getRecord()
	return len(record.GetMachines()) == 0 ||
		r.hasBarredMachines(now) && r.member.HasNamedMachines(record) // Guard NAME_BEFORE_WAIT
}

// listBlockingMachines returns the voters for whose attestation the leader of a new history waits.
func (r *Replica) listBlockingMachines(now clock.Instant) []string {
	isReplacing := r.leadership != nil && !r.isRegistered() && r.state.Group().GetLogId() == r.state.LogID()
	if !isReplacing || r.barrier.since != 0 || now.Sub(r.leadership.startedAt) < machineQuorumTimeout ||
		r.hasBarredMachines(now) {
		return nil
	}
	return r.listUnbarredMachines(now)
}

// addMachineQuorum follows getHistoryAge.
func (r *Replica) addMachineQuorum(registration *peerpb.LogRegistration, now clock.Instant) {
	if record := r.getRecord(); len(record.GetMachines()) > 0 {
		registration.MembersIndex, registration.UnfencedNodes = record.Index, r.listBlockingMachines(now)
		registration.HasMachineQuorum = r.barrier.since != 0 || r.hasMachineQuorum(now)
		registration.MayHaveClone = len(registration.UnfencedNodes) > 0 && r.hasBarredMajority(now) && r.member.HasNamedMachines(record)
	}
}

// addUnbarredMachines tells the voters that answer from another machine from those that are silent.
func (r *Replica) addUnbarredMachines(status *meridianv1.NodeStatus, now clock.Instant) {
	if r.state.View().Recovery != nil {
		return // The recovery erases the machines of this group.
	}
	var awaited, unverified []string
	for _, node := range r.listBlockingMachines(now) {
		if slices.Contains(r.member.ListBarredNodes(now), node) {
			unverified = append(unverified, node)
		} else {
			awaited = append(awaited, node)
		}
	}
	replication.DescribeWait(status.Consensus, awaited, unverified)
}

// describeContradiction includes the machines that the view records, which current may lack (global/successors.go).
func (r *Replica) describeContradiction(current *meridianv1.Directory) *peerpb.RecoveryReport {
	view := r.state.View()
	report := &peerpb.RecoveryReport{Contradicted: directory.GetPosition(current).ToMessage(), VoterMembers: view.VoterMembers}
	report.IsReverted = r.isOnLostBranch(current)
	for _, group := range view.Groups {
		report.AppliedGroups = append(report.AppliedGroups, &meridianv1.Group{Name: group.Name, Members: group.Members})
	}
	return report
}

func (r *Replica) describeBarredMachines(now clock.Instant) (entries []*meridianv1.RecordedMachine) {
	barred := r.member.ListBarredMachines(now)
	for _, node := range r.member.ListBarredNodes(now) {
		for _, id := range barred[node] {
			entries = append(entries, &meridianv1.RecordedMachine{Node: node, Id: id})
		}
	}
	return entries
}

// answerViewQuery vouches that this group has applied no directory after its view (global/machines.go).
func (r *Replica) answerViewQuery(envelope *peerpb.Envelope, query *peerpb.ViewQuery) {
	if r.leadership == nil || envelope.FromRole != meridianv1.Role_ROLE_VOTER {
		return
	}
	r.member.ReadIndex(func(confirmed bool) {
		if confirmed && r.isRegistered() && r.mayReportRecovery() { // Guard INTACT_GROUPS
			reply := &peerpb.ViewReply{Challenge: query.Challenge, Position: directory.GetPosition(r.state.View()).ToMessage()}
			r.environment.Send(&peerpb.Envelope{
				To: envelope.From, ToRole: envelope.FromRole, Body: &peerpb.Envelope_ViewReply{ViewReply: reply},
			})
		}
	})
}
