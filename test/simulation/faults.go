package simulation

import (
	"syscall"
	"time"
)

// fault is one kind of fault or operator action. Not every kind uses target.
type fault struct {
	name string
	// weight is the kind's relative frequency in the runs that enable it.
	weight int
	inject func(s *simulation, target *node)
}

var faults = []fault{
	{"kill", 2, func(s *simulation, n *node) { n.kill(s.drawFaultEnd()) }},
	{"power loss", 3, func(s *simulation, n *node) { n.cutPower(s.drawFaultEnd()) }},
	{"group power loss", 1, (*simulation).cutGroupPower},
	{"cluster power loss", 1, func(s *simulation, _ *node) { s.cutPower(s.nodes) }},
	{"power loss in a disk operation", 2, (*simulation).armPowerLoss},
	{"node pause", 3, func(s *simulation, n *node) { n.pauseUntil(s.drawFaultEnd()) }},
	{"unnoticed pause", 3, func(s *simulation, n *node) { s.pauseUnnoticed(n, s.selectRegion(s.drawRegion()), s.drawFaultEnd()) }},
	{"clock rate change", 1, func(s *simulation, n *node) { n.clock.setRate(s.drawBoundRate()) }},
	{"wall clock jump", 2, (*simulation).jumpWallClock},

	{"disk error", 2, func(_ *simulation, n *node) { n.armDiskFault(func() error { return syscall.EIO }) }},
	{"full disk", 1, func(s *simulation, n *node) { n.fullUntil = s.drawFaultEnd() }},
	{"stalled disk", 3, func(s *simulation, n *node) { n.stalledUntil = s.drawFaultEnd() }},
	{"old disk", 4, func(s *simulation, n *node) { s.damageDiskIfTolerated(n, n.restoreRandomImage) }},
	{"empty disk", 2, func(s *simulation, n *node) { s.damageDiskIfTolerated(n, n.eraseDisk) }},
	{"corrupt disk", 2, func(s *simulation, n *node) { s.damageDiskIfTolerated(n, n.corruptDisk) }},

	{"node cut", 3, func(s *simulation, n *node) { s.cutNodes(newNodeSet(n), ^newNodeSet(n), allKinds) }},
	{"link cut", 2, (*simulation).cutLink},
	{"region cut", 3, (*simulation).cutRegion},
	{"random partition", 2, (*simulation).cutRandomNodes},
	{"lost global quorum", 1, (*simulation).cutGlobalQuorum},
	{"cut of some message kinds", 4, (*simulation).cutMessageKinds},
	{"message loss", 1, func(s *simulation, _ *node) { s.degradeNetwork(effectDrop) }},
	{"message delay", 2, func(s *simulation, _ *node) { s.degradeNetwork(effectDelay) }},
	{"message duplication", 2, func(s *simulation, _ *node) { s.degradeNetwork(effectDuplicate) }},

	{"client pause", 2, func(s *simulation, _ *node) { s.drawClient().pauseUntil(s.drawFaultEnd()) }},
	{"client reconnect", 2, (*simulation).reconnectClient},
	{"client connection stall", 2, (*simulation).stallConnection},
	{"client death", 2, (*simulation).replaceClient},

	{"namespace move", 5, (*simulation).moveRandomNamespace},
	{"namespace deletion", 1, func(s *simulation, _ *node) { s.deleteNamespace(s.drawNamespace()) }},
	{"delayed copies of admin calls", 1, (*simulation).delayAdminCopies},
	{"policy change", 2, (*simulation).changePolicy},
	{"drain", 1, (*simulation).toggleDrain},
	{"duration change", 2, func(s *simulation, _ *node) { s.setDuration(drawDelegationDuration(s.random)) }},
	{"fast duration change", 2, func(s *simulation, _ *node) { s.setFastDuration(drawDelegationDuration(s.random)) }},
	{"leadership transfer", 3, (*simulation).transferRandomLeadership},
	{"leader rotation", 1, func(s *simulation, _ *node) { s.scheduleAt(s.drawFaultEnd(), s.rotateLeaders()) }},
	{"member replacement", 4, (*simulation).advanceReplacement},
	{"group addition and removal", 6, (*simulation).cycleSpareGroup},
	{"node destruction", 1, func(s *simulation, n *node) { s.destroyNode(n) }},
	{"region destruction", 1, func(s *simulation, _ *node) { s.destroyRegion(s.drawRegion()) }},
}

// drawFaultEnd returns when a fault that starts now ends. Its duration is on the
// scale of a message, an election or a lease.
func (s *simulation) drawFaultEnd() time.Duration {
	longest := drawItem(s.random, 30*time.Millisecond, 3*s.timing.RegionalElectionTimeout, 3*s.timing.DelegationDuration)
	return min(s.now+s.random.drawDuration(0, longest), s.faultsEndAt)
}

func (s *simulation) cutPower(nodes []*node) {
	latestRestartAt := max(s.drawFaultEnd(), s.now)
	for _, n := range nodes {
		n.cutPower(s.random.drawDuration(s.now, latestRestartAt))
	}
}

func (s *simulation) cutGroupPower(target *node) {
	if len(target.groups) > 0 {
		s.cutPower(drawItem(s.random, target.groups...).nodes)
	}
}

func (s *simulation) armPowerLoss(target *node) {
	target.armDiskFault(func() error {
		target.cutPower(s.drawFaultEnd())
		return syscall.EIO
	})
}
