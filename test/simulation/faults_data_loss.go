package simulation

import (
	"path"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const repairCheckInterval = 100 * time.Millisecond

// toleratesDataLoss reports whether only a minority of g would lack its data if
// nodes lost theirs.
func (g *group) toleratesDataLoss(nodes ...*node) bool {
	lossCount := 0
	for _, n := range g.nodes {
		if n.unrepairedCounts[g.slot] > 0 || n.isDestroyed || slices.Contains(nodes, n) {
			lossCount++
		}
	}
	return 2*lossCount < g.founderCount
}

func (n *node) mayLoseData() bool {
	return len(n.groups) > 0 && !n.isDestroyed && !slices.ContainsFunc(n.groups, func(g *group) bool { return !g.toleratesDataLoss(n) })
}

func (s *simulation) damageDiskIfTolerated(n *node, damage func()) {
	if n.mayLoseData() {
		s.damageDisk(n, s.drawFaultEnd(), damage)
	}
}

// damageDisk cuts the power of n until restartAt, and calls damage meanwhile.
func (s *simulation) damageDisk(n *node, restartAt time.Duration, damage func()) {
	s.countEvent("damaged disks")
	n.cutPower(restartAt)
	damage()
	for _, g := range n.groups {
		s.trackRepair(n, g)
	}
}

// trackRepair counts n as damaged until it votes in g again, and its disk has an
// entry that was the leader's last after the damage.
func (s *simulation) trackRepair(n *node, g *group) {
	n.unrepairedCounts[g.slot]++
	var target raftlog.Position
	s.pollUntil(repairCheckInterval, func() bool {
		if !g.isVoting(n) {
			target = raftlog.Position{}
			return false
		}
		if target.Index != 0 && containsPosition(s.readDurableState(n, g), target) {
			s.tracef("%s has rejoined group %s", n, g.name)
			n.unrepairedCounts[g.slot]--
			return true
		}
		if leader := g.findLeader().member; leader.GetStatus().LastIndex == uint64(leader.Applied().Index) {
			target = leader.Applied()
		}
		return false
	})
}

func (n *node) restoreRandomImage() {
	lastIndex := len(n.images) - 1
	n.disk = n.images[drawItem(n.simulation.random, lastIndex, n.simulation.random.IntN(lastIndex+1))].Clone()
}

func (n *node) eraseDisk() { n.disk = vfs.NewMemory() }

// corruptDisk inverts one byte of one file.
func (n *node) corruptDisk() {
	s := n.simulation
	storeDirectory := drawItem(s.random, n.groups...).storeDirectory
	names, err := n.disk.ListDirectory(storeDirectory)
	if err != nil || len(names) == 0 {
		return // The node has not started since its disk was erased.
	}
	filePath := path.Join(storeDirectory, drawItem(s.random, names...))
	data, err := n.disk.ReadFile(filePath)
	s.requireNoError(err)
	if len(data) > 0 {
		s.requireNoError(n.disk.CorruptByte(filePath, s.random.IntN(len(data))))
	}
}

// destroyNode spares one gateway of each region, so that the operator has one.
func (s *simulation) destroyNode(n *node) {
	if n.mayLoseData() && slices.Index(s.listGateways(n.Region), n) != 0 {
		s.countEvent("destroyed nodes")
		n.destroy()
	}
}

// destroyRegion destroys at most one region in a run.
func (s *simulation) destroyRegion(region string) {
	nodes := s.listRegionNodes(region)
	if !s.global.toleratesDataLoss(nodes...) || slices.ContainsFunc(s.groups, (*group).isDestroyed) {
		return
	}
	s.countEvent("destroyed regions")
	for _, n := range nodes {
		n.destroy()
	}
}
