package replication

// This file is a group's side of the record in package machines.
//
// Invariant: a leader counts a voter only on the machine that its applied membership names, if it names one
// in the leader's timeline. That holds for commits and for reads, and for the leader itself.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxMachineIDCount bounds the hardware IDs in a message, and separately those that a marker adds to them.
	maxMachineIDCount = 4
	// claimLifetimeFactor, in election timeouts, outlasts the time after which a member without a leader sends queries.
	claimLifetimeFactor = 4
)

// machineState is what a member knows about its own machine and those of the others.
type machineState struct {
	// hardwareIDs are the hashes of this machine's unique hardware IDs.
	hardwareIDs []uint64
	// inheritedIDs are those of the previous process on this machine. They last until the membership names the
	// preferred ID, so that a restart with other hardware IDs does not look like a move.
	inheritedIDs []uint64
	claims       map[string]machineClaim
	record       recovery.Record
}

// machineClaim is the machine in a node's last response or JoinRequest.
type machineClaim struct {
	machineIDs    []uint64
	incarnation   recovery.Incarnation
	receivedAt    clock.Instant
	isJoinRequest bool
}

// loadMachineIDs follows openMarker.
func (m *Member) loadMachineIDs() {
	m.machines = machineState{inheritedIDs: m.marker.value.MachineIds, claims: map[string]machineClaim{}}
	m.machines.inheritedIDs = m.machines.inheritedIDs[:min(len(m.machines.inheritedIDs), 2*maxMachineIDCount)]
	for _, id := range m.options.FS.ListUniqueHardwareIDs() {
		if len(m.machines.hardwareIDs) < maxMachineIDCount {
			m.machines.hardwareIDs = append(m.machines.hardwareIDs, machines.HashHardwareID(id))
		}
	}
	m.refreshMachineIDs()
}

// getMachineIDs returns the IDs of this machine, the preferred one first. The result must not be modified.
func (m *Member) getMachineIDs() []uint64 { return m.marker.value.MachineIds }

// GetUniqueMachineID returns the preferred ID of this machine, or 0 if it has none.
func (m *Member) GetUniqueMachineID() uint64 {
	if id := m.getMachineIDs()[0]; id != machines.Unidentified {
		return id
	}
	return 0
}

func (m *Member) refreshMachineIDs() {
	state := &m.machines
	ids := state.hardwareIDs
	if len(ids) == 0 {
		ids = []uint64{machines.Unidentified}
	}
	if m.Leader() != "" && m.getNamedMachine(m.environment.Node().Name) == ids[0] {
		state.inheritedIDs = nil
	}
	for _, id := range state.inheritedIDs {
		if !slices.Contains(ids, id) {
			ids = append(slices.Clip(ids), id)
		}
	}
	m.marker.value.MachineIds = ids
}

func (m *Member) refreshRecord() {
	m.machines.record = recovery.Record{}
	isNeeded := m.node.LeaderID() == 0 && m.recovery.IsRecovering(m.describeLocal())
	if isNeeded && m.options.ReadRecord != nil {
		m.machines.record = m.options.ReadRecord()
	}
}

func (m *Member) getNamedMachine(node string) uint64 {
	return m.recoveryMembership.GetMachineID(node, raftlog.Term(m.Term()))
}

func (m *Member) admitsMachine(node string, machineIDs []uint64) bool {
	return machines.Matches(m.getNamedMachine(node), machineIDs)
}

// admitMachine records the claim of the latest incarnation of node, and reports whether this member may count it.
func (m *Member) admitMachine(node string, machineIDs []uint64, isJoinRequest bool) bool {
	m.machines.claims[node] = machineClaim{machineIDs, m.recovery.Incarnations()[node], m.environment.Now(), isJoinRequest}
	return m.admitsMachine(node, machineIDs)
}

// findClaim returns the recent claim of the latest incarnation of node. A release without machines claims no ID.
func (m *Member) findClaim(node string) (claim machineClaim, isFound bool) {
	if node == m.environment.Node().Name {
		return machineClaim{machineIDs: m.getMachineIDs()}, true
	}
	claim = m.machines.claims[node]
	isRecent := m.environment.Now().Sub(claim.receivedAt) < claimLifetimeFactor*m.options.ElectionTimeout
	return claim, len(claim.machineIDs) > 0 && isRecent && claim.incarnation == m.recovery.Incarnations()[node]
}

// isExcluded reports whether this member leads, and node runs on another machine than the named one. The leader sends it
// nothing, so its queries show it the membership that it cannot get from the log, and it rejoins.
func (m *Member) isExcluded(node string) bool {
	if !m.isLeader || m.admitsMachine(node, m.machines.claims[node].machineIDs) {
		return false
	}
	_, isFound := m.findClaim(node)
	return isFound
}

// HasNamedMachines reports whether the applied membership names exactly the machines of record, in this timeline.
func (m *Member) HasNamedMachines(record *meridianv1.GroupMembers) bool {
	return !slices.ContainsFunc(m.Membership().Members, func(member *peerpb.Member) bool {
		return !member.Learner && m.getNamedMachine(member.Node) != machines.Find(record, member.Node).GetId()
	})
}

// NameMachines makes a leader log the machines of record in the membership, provided that it would keep its quorum.
func (m *Member) NameMachines(record *meridianv1.GroupMembers) {
	if !m.isLeader || m.changes.isPending || m.HasNamedMachines(record) {
		return
	}
	remainsCounted := func(node string) bool {
		claim, isFound := m.findClaim(node)
		return isFound && !claim.isJoinRequest && machines.Matches(machines.Find(record, node).GetId(), claim.machineIDs)
	}
	if !m.recoveryMembership.HasMajority(remainsCounted) {
		return
	}
	if !remainsCounted(m.environment.Node().Name) {
		m.TransferLeadership(remainsCounted)
		return
	}
	membership := m.Membership().CloneVT()
	membership.MachinesTerm = m.Term()
	for _, member := range membership.Members {
		if !member.Learner {
			member.MachineId = machines.Find(record, member.Node).GetId()
			member.StoreId = cmp.Or(member.StoreId, member.RejoinRequestId, member.Id)
		}
	}
	m.proposeMembershipChange(raftadapter.ChangeMetadata, 0, membership)
}

// RequestMachines returns what a leader asks the directory to record, for machines.ApplyRequest.
func (m *Member) RequestMachines() (requests []*meridianv1.RecordedMachine) {
	for _, node := range m.ListVoters() {
		claim, isFound := m.findClaim(node)
		// An excluded member that is still active rejoins first, which restarts its acceptor's promises.
		if isFound && (claim.isJoinRequest || m.admitsMachine(node, claim.machineIDs)) {
			// A pending change of the membership may name another machine.
			isNamed := m.getNamedMachine(node) == claim.machineIDs[0] && !m.changes.isPending // Guard SETTLE_NAMED
			requests = append(requests, &meridianv1.RecordedMachine{Node: node, Id: claim.machineIDs[0], IsPending: !isNamed})
		}
	}
	return requests
}
