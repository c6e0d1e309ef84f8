// Package machines defines the directory's record of the machine from which each voter of a group takes part.
// spec/machines.pml is the model, and docs/design/recovery.md has the failure that each rule prevents.
//
// An entry changes in three steps. The directory records the new machine as pending. The group names that machine
// in its membership, after which its leaders count the voter on no other. The directory then clears the flag.
//
// Invariant: if an entry is not pending, the registered history counts that voter only on the recorded machine.
package machines

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// These IDs identify no machine. Logs store their values.
const (
	// Any matches every machine.
	Any = iota
	// Unidentified is the ID of every machine that has no unique hardware ID.
	Unidentified
	// several matches no machine. It is the previous ID of an entry that has changed while it was pending.
	several
)

// HashHardwareID returns the ID of the machine that has hardwareID.
func HashHardwareID(hardwareID string) uint64 {
	digest := sha256.Sum256([]byte(hardwareID))
	return binary.BigEndian.Uint64(digest[:]) | 1<<63
}

// Matches reports whether id stands for the machine that has machineIDs.
func Matches(id uint64, machineIDs []uint64) bool {
	return id == Any || slices.Contains(machineIDs, id)
}

// Find returns the entry of node, or nil, whose getters describe a voter that counts on any machine.
func Find(record *meridianv1.GroupMembers, node string) *meridianv1.RecordedMachine {
	for _, entry := range record.GetMachines() {
		if entry.Node == node {
			return entry
		}
	}
	return nil
}

// Covers reports whether the machine that has machineIDs matches every ID under which a history may count the voter.
func Covers(entry *meridianv1.RecordedMachine, machineIDs []uint64) bool {
	return Matches(entry.GetId(), machineIDs) &&
		(!entry.GetIsPending() || Matches(entry.PreviousId, machineIDs)) // Guard PENDING_COUNTS_NOT
}

// Identifies reports whether the machine that has machineIDs is the only one on which a history can count the voter.
func Identifies(entry *meridianv1.RecordedMachine, machineIDs []uint64) bool {
	hasUniqueIDs := IsUnique(entry.GetId()) && (!entry.IsPending || IsUnique(entry.PreviousId))
	return hasUniqueIDs && Covers(entry, machineIDs)
}

// IsUnique reports whether id stands for exactly one machine.
func IsUnique(id uint64) bool { return id > several }

// HasUniqueMachine reports whether record has, or is about to have, an entry that identifies a machine.
func HasUniqueMachine(record *meridianv1.GroupMembers) bool {
	return slices.ContainsFunc(record.GetMachines(), func(entry *meridianv1.RecordedMachine) bool {
		return IsUnique(entry.Id) || IsUnique(entry.PreviousId)
	})
}

// ApplyRequest returns the record that follows current. The machines of request have the IDs that the group's leader
// asks for, and are pending unless its membership names them. A changed entry is pending whatever request says.
func ApplyRequest(current, request *meridianv1.GroupMembers) *meridianv1.GroupMembers {
	next := &meridianv1.GroupMembers{Nodes: slices.Clone(request.Nodes), LogId: request.LogId, Index: request.Index}
	for _, node := range request.Nodes {
		entry, requested := Find(current, node), Find(request, node)
		switch {
		case requested == nil && entry == nil:
			continue
		case requested == nil, requested.Id == entry.GetId() && requested.IsPending:
			entry = entry.CloneVT()
		case requested.Id == entry.GetId():
			entry = &meridianv1.RecordedMachine{Node: node, Id: requested.Id}
		case entry.GetIsPending():
			entry = &meridianv1.RecordedMachine{Node: node, Id: requested.Id, IsPending: true, PreviousId: several}
		default:
			entry = &meridianv1.RecordedMachine{Node: node, Id: requested.Id, IsPending: true, PreviousId: entry.GetId()}
		}
		next.Machines = append(next.Machines, entry)
	}
	return next
}

// IsChange reports whether ApplyRequest would change a voter or a machine.
func IsChange(current, request *meridianv1.GroupMembers) bool {
	next := ApplyRequest(current, request)
	return !slices.Equal(current.GetNodes(), next.Nodes) ||
		!slices.EqualFunc(current.GetMachines(), next.Machines, (*meridianv1.RecordedMachine).EqualVT)
}

// LacksMajority reports whether the voters of record for which mayRun is true are fewer than half of them.
// Unless areIDsUnique is set, they must be so together with the original of one other voter, whose answer may be a clone's.
// If none may run, that original is alone, and package recovery covers a sole voter.
func LacksMajority(record *meridianv1.GroupMembers, mayRun func(node string) bool, areIDsUnique bool) bool {
	runningCount := 0
	for _, node := range record.GetNodes() {
		if mayRun(node) {
			runningCount++
		}
	}
	if runningCount > 0 && !areIDsUnique { // Guard COUNT_CLONE
		runningCount++
	}
	return 2*runningCount < len(record.GetNodes())
}
