package delegation

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// assertInvariants stops the voter, before it can publish the outcome of command, if
// that breaks a rule on which owners and acceptors rely. It compares the two states
// and shares no code with the commands.
func (t *transition) assertInvariants(previous *State, command *Command) {
	if t.index <= protocol.DirectoryIndex(previous.Directory.Index) {
		invariant.Failf("global entry %d follows directory %d", t.index, previous.Directory.Index)
	}
	if t.Directory.LogId != previous.Directory.LogId {
		return // Epochs are comparable only within one log.
	}
	for id, lease := range t.iterateLeases() {
		t.assertLeaseChange(id, previous.findLease(id), lease, command)
	}
	for change := range directory.IterateChanges(previous.Directory.Namespaces, t.Directory.Namespaces) {
		if change.Before != nil {
			t.assertNamespaceChange(previous, change.Before, command)
		}
	}
}

func namesRevokedLease(target *LeaseEpoch, id LeaseID, lease *meridianv1.Lease) bool {
	return lease.GetRevoked() && id == LeaseID{target.GetGroup(), target.GetPolicy()} && lease.Epoch == target.Epoch
}

func (t *transition) assertLeaseChange(id LeaseID, before, after *meridianv1.Lease, command *Command) {
	var violation string
	switch terms := after.Terms; {
	case terms != nil && (terms.RenewalQuorum == 0 || int(terms.RenewalQuorum) > len(quorum.ListSets(terms))):
		violation = "has no renewal quorum"
	case max(terms.GetDurationMs(), after.PreviousTerms.GetDurationMs()) > min(t.Directory.LongestDurationMs, getLongestDurationMs(t.Directory, id.Policy)):
		violation = "exceeds the longest duration"
	case before == nil, namesRevokedLease(command.GetExpire().GetLease(), id, before) && after.Epoch > before.Epoch:
	case namesRevokedLease(command.GetReinstateLease(), id, before) && after.Epoch > before.Epoch && terms.EqualVT(before.Terms):
	case after.Epoch < before.Epoch:
		violation = "returned to an earlier epoch"
	case before.Revoked && (!after.Revoked || after.Epoch != before.Epoch):
		violation = "left its revocation without an expiry or a reinstatement"
	case !terms.EqualVT(before.Terms) && (after.Epoch == before.Epoch || !after.PreviousTerms.EqualVT(before.Terms)):
		violation = "changed its terms without a new epoch that keeps the previous ones"
	}
	if violation != "" {
		invariant.Failf("at global entry %d, lease %v %s: {%v} became {%v}", t.index, id, violation, before, after)
	}
}

func (t *transition) assertNamespaceChange(previous *State, before *meridianv1.Namespace, command *Command) {
	after := directory.FindNamespace(t.Directory, before.Name)
	source, destination := getOwnerLease(before), LeaseID{after.GetGroup(), after.GetPolicy()}
	var violation string
	switch {
	case after != nil && after.Epoch < before.Epoch:
		violation = "returned to an earlier epoch"
	case before.Move != nil && after.GetMove().GetId() == before.Move.Id && after.TableId != before.TableId:
		violation = "kept the move of a table that was replaced"
	case before.ResidualValidity != nil && after.GetGroup() != "" && after.TableId != before.TableId && !after.Imported:
		violation = "got an empty table during its residual validity"
	case destination == source:
	case destination.Group != "" && after.Epoch == before.Epoch:
		violation = "changed its owner within an epoch"
	case source.Group == "":
	case namesRevokedLease(command.GetExpire().GetLease(), source, previous.findLease(source)):
		// The owner's lease has expired.
	case destination.Group == "" && (isDeleting(before) || t.Directory.Recovery != nil):
		// The owner has waited out its holders, or the recovery will.
	case destination.Group == "" && command.GetRegisterLog().GetGroup() == source.Group && after.GetResidualValidity() != nil:
		// The owner's history has ended.
	case destination != getDestinationLease(before) || !slices.Contains(t.transferredTo, destination):
		violation = "left an unexpired lease without a transfer"
	}
	if violation = cmp.Or(violation, describeSecondaryViolation(before, after)); violation != "" {
		invariant.Failf("at global entry %d, namespace %s %s: {%v} became {%v}", t.index, before.Name, violation, before, after)
	}
}
