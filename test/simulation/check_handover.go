package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// recordDirectory runs in the instant in which the first voter applies next.
func (s *simulation) recordDirectory(next *meridianv1.Directory) {
	previous := s.directory
	s.directory = next
	s.tracef("directory %d has namespaces %v", next.Index, next.Namespaces)
	s.countGroupChanges(previous, next)
	for _, before := range previous.GetNamespaces() {
		switch after := directory.FindNamespace(next, before.Name); {
		case after.GetActivatedSecondaryId() != 0 && after.TableId != before.TableId:
			s.checkActivatedCopy(after)
		case before.SuspendedGroup != "" && after.GetGroup() == before.SuspendedGroup && after.TableId == before.TableId:
			s.countEvent("resumed tables")
		case after.GetGroup() == "" && after.GetResidualValidity() != nil:
			// The next two cases check the end of that wait.
		case before.Group == "" && before.ResidualValidity != nil && after.GetGroup() == "" && next.Recovery == nil:
			s.countEvent("ended residual validities")
			if after.GetSuspendedGroup() == "" {
				s.checkDroppedTable(before)
			} else {
				s.checkNoHolder(before)
			}
		case before.Group == "" && after.GetGroup() != "":
			// A recovering log drops a table first, and then waits for its holders. The
			// next assignment may be later than the end of the recovery.
			s.checkDroppedTable(before)
		case before.Group == "" || after.GetGroup() == "" && next.Recovery != nil && !next.Recovery.Verifying:
		case after.GetGroup() == "" || after.TableId != before.TableId && !after.Imported:
			s.checkDroppedTable(before)
		case after.Group != before.Group:
			s.countEvent("completed moves")
		case before.Move != nil && after.Move == nil && after.Epoch == before.Epoch:
			s.countEvent("aborted moves")
		}
	}
	for _, g := range s.groups {
		for _, before := range directory.FindGroup(previous, g.name).GetLeases() {
			switch after := directory.FindLease(directory.FindGroup(next, g.name), before.Policy); {
			case !before.Revoked || after.GetEpoch() == before.Epoch:
			case after.GetEpoch() == before.Epoch+1 && after.PreviousTerms != nil: // An expiry leaves no previous terms.
				s.countEvent("reinstated leases")
			default:
				s.checkExpiredLease(g, before)
			}
		}
	}
}

// checkDroppedTable requires that a takeover or deletion leaves no holder.
func (s *simulation) checkDroppedTable(namespace *meridianv1.Namespace) {
	s.countEvent("dropped tables")
	history := s.getHistory(namespace.Name)
	_, limit := directory.GetTokenRange(namespace)
	history.tokenFloor = max(history.tokenFloor, int64(limit))
	s.checkNoHolder(namespace)
}

// checkActivatedCopy requires that the first table of the next owner has each grant that is still protected. So the
// local holders of the lost owner must have passed their deadlines, even if nobody asks for their locks.
func (s *simulation) checkActivatedCopy(namespace *meridianv1.Namespace) {
	s.countEvent("activated copies")
	grants := slices.Clone(s.getHistory(namespace.Name).listProtectedGrants())
	s.pollUntil(time.Millisecond, func() bool {
		grants = slices.DeleteFunc(grants, func(g *grant) bool { return !g.isProtected() })
		if len(grants) == 0 || s.global.hasDiscardedHistory || directory.FindNamespace(s.directory, namespace.Name).GetEpoch() != namespace.Epoch {
			return true
		}
		if s.findTableStatus(namespace) == nil {
			return false
		}
		var decoder lockstate.SnapshotDecoder
		s.requireNoError(s.findGroup(namespace.Group).findLeader().replica.CaptureSnapshot()(&decoder))
		state, err := decoder.FinishState(0)
		s.requireNoError(err)
		for _, table := range state.Tables() {
			for _, g := range grants {
				isMissing := func(name string) bool { return table.FindHeldLock(name, protocol.Token(g.token)) == 0 }
				if table.GetName() == namespace.Name && slices.ContainsFunc(g.names, isMissing) {
					s.failCheck(checkHandover, "group %s has activated a copy without %s", namespace.Group, g)
				}
			}
		}
		s.countEvent("activated copies with holders")
		return true
	})
}

func (s *simulation) checkNoHolder(namespace *meridianv1.Namespace) {
	_, limit := directory.GetTokenRange(namespace)
	for _, g := range s.getHistory(namespace.Name).listProtectedGrants() {
		if s.global.hasDiscardedHistory && g.token > int64(limit) {
			continue // Without a single sequence of directories, the new owner's grants may precede this check.
		}
		s.failCheck(checkHandover, "the table of %s in group %s was dropped during %s", namespace.Name, namespace.Group, g)
	}
}

// checkExpiredLease requires that no replica still counts on an expired lease.
func (s *simulation) checkExpiredLease(g *group, expired *meridianv1.Lease) {
	s.countEvent("expired leases")
	for r := range g.iterateRoles {
		for _, lease := range r.replica.GetStatus().Leases {
			if lease.Policy == expired.Policy && lease.Epoch <= expired.Epoch && lease.RemainingMs > 0 {
				s.failCheck(checkHandover, "epoch %d of a lease expired while %s has {%v}", expired.Epoch, r, lease)
			}
		}
	}
}
