package simulation

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

// spareGroupName is a group in region a that is initialized and running, but is in
// the directory only while the operator has added it.
const spareGroupName = "spare"

// findGroup returns nil for an unknown name.
func (s *simulation) findGroup(name string) *group {
	if index := slices.IndexFunc(s.groups, func(g *group) bool { return g.name == name }); index >= 0 {
		return s.groups[index]
	}
	return nil
}

// cycleSpareGroup takes a few of these steps: add the spare group, move a
// namespace to it, move its namespaces away, and remove it.
func (s *simulation) cycleSpareGroup(*node) {
	if s.spareGroupSize == 0 {
		return
	}
	remainingCount := 1 + s.random.IntN(8)
	s.pollUntil(s.random.drawLogDuration(exchangeTime, 2*repairInterval), func() bool {
		if remainingCount--; remainingCount < 0 || s.now >= s.faultsEndAt || s.findGroup(spareGroupName).isDestroyed() {
			return true
		}
		s.advanceSpareGroup()
		return false
	})
}

func (s *simulation) advanceSpareGroup() {
	switch {
	case directory.FindGroup(s.directory, spareGroupName) == nil:
		s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AddGroup{
			AddGroup: &meridianv1.AddGroup{Name: spareGroupName, Region: formatRegion(0)},
		}})
	case s.random.drawBool(0.6):
		s.moveNamespace(&meridianv1.MoveNamespace{Name: s.drawNamespace(), Group: spareGroupName})
	default:
		for _, namespace := range s.directory.Namespaces {
			if namespace.Group == spareGroupName {
				s.moveNamespace(&meridianv1.MoveNamespace{Name: namespace.Name, Group: s.drawRegion()})
			}
		}
		// This races with the moves, and must be rejected until they have ended.
		s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveGroup{RemoveGroup: &meridianv1.RemoveGroup{Name: spareGroupName}}})
	}
}

// countGroupChanges compares two consecutive directories.
func (s *simulation) countGroupChanges(previous, next *meridianv1.Directory) {
	switch wasListed, isListed := directory.FindGroup(previous, spareGroupName) != nil, directory.FindGroup(next, spareGroupName) != nil; {
	case isListed && !wasListed:
		s.countEvent("added groups")
	case wasListed && !isListed:
		s.countEvent("removed groups")
	}
	for _, namespace := range next.Namespaces {
		if namespace.Group == spareGroupName && directory.FindNamespace(previous, namespace.Name).GetGroup() != spareGroupName {
			s.countEvent("assignments to an added group")
		}
	}
}
