package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	longestDuration = protocol.MaxDelegationDuration
	longHeldLock    = "long-held"
)

// backgroundFaultNames selects the ordinary faults that accompany an operator's mistakes.
var backgroundFaultNames = []string{
	"kill", "power loss", "node pause", "wall clock jump", "region cut", "message delay", "namespace move", "namespace deletion", "policy change",
}

// operatorFaultInjector keeps every backup and disk image, and may use any of them at any time.
type operatorFaultInjector struct {
	*simulation
	backups []*meridianv1.Directory
	images  []clusterImage
	// firstCurrentImage is the index of the first image since the last init.
	firstCurrentImage int
}

// runRandomMistakes makes the operator restore, reinitialize and roll back, with
// steps forgotten, repeated and reordered.
func (s *simulation) runRandomMistakes() {
	s.hasSpares, s.spareGroupSize, s.needsWallClocks = false, 0, true
	s.startRandomRun()
	s.faultsEndAt = time.Hour
	s.startLongHolders()
	s.waitUntil(s.checkMembersVote)
	if s.random.drawBool(0.1) {
		s.attestLiveRegionDestroyed(s.drawRegion())
	}
	o := &operatorFaultInjector{simulation: s, backups: []*meridianv1.Directory{nil}}
	for range 1 + s.random.IntN(3) {
		o.saveBackupAndImage()
		o.changeCluster()
		drawItem(s.random, o.restoreWithMistakes, o.restoreWithMistakes, o.reinitializeMembers, o.rollBackMajority, o.rollBackMajority)()
		o.changeCluster()
		s.runFor(drawItem(s.random, 0, s.random.drawDuration(0, s.getRecoveryTime()), s.getRecoveryTime()))
	}
	s.finishMistakes()
}

// saveBackupAndImage counts an image as part of the preceding init if a group has never had a leader.
// That group's log has no ID, so a restore of the image initializes the group again.
func (o *operatorFaultInjector) saveBackupAndImage() {
	followsInit := o.firstCurrentImage == len(o.images)
	o.backups, o.images = append(o.backups, o.directory), append(o.images, o.saveClusterImage())
	if followsInit && slices.ContainsFunc(o.groups, lacksLog) {
		o.firstCurrentImage = len(o.images)
	}
}

func lacksLog(g *group) bool {
	for r := range g.iterateRoles {
		if r.member.Membership().Lineage != 0 {
			return false
		}
	}
	return true
}

// changeCluster makes the backups and images outdated.
func (o *operatorFaultInjector) changeCluster() {
	if o.random.drawBool(0.3) {
		o.setDuration(drawItem(o.random, drawDelegationDuration(o.random), longestDuration/4, longestDuration))
	}
	enabled := slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return !slices.Contains(backgroundFaultNames, kind.name) })
	for range 1 + o.random.IntN(4) {
		o.injectFault(drawItem(o.random, enabled...), o.drawTarget())
		o.runFor(o.random.drawDuration(0, 2*time.Second))
	}
}

// drawForgottenNodes returns no node, unless an event with probability occurs.
func (o *operatorFaultInjector) drawForgottenNodes(probability float64) nodeSet {
	if !o.random.drawBool(probability) {
		return 0
	}
	return drawItem(o.random, newNodeSet(o.drawTarget()), o.selectRegion(o.drawRegion()), newNodeSet(drawItem(o.random, o.groups...).nodes...),
		^newNodeSet(o.global.nodes...), newNodeSet(o.selectNodes((*node).IsGateway)...), nodeSet(o.random.Uint64()))
}

func (o *operatorFaultInjector) restoreWithMistakes() {
	plan := restorePlan{
		backup:           drawItem(o.random, o.backups...),
		leftRunning:      o.drawForgottenNodes(0.3),
		raisesGeneration: o.random.drawBool(0.4),
		keepsConfig:      o.drawForgottenNodes(0.2),
		keepsData:        o.drawForgottenNodes(0.2),
		notInitialized:   o.drawForgottenNodes(0.1),
		omitsBackup:      o.drawForgottenNodes(0.1),
		lateNodes:        o.drawForgottenNodes(0.2),
	}
	if o.random.drawBool(0.15) {
		plan.nodeInterval = o.random.drawLogDuration(10*time.Millisecond, 3*time.Second)
	}
	if plan.leftRunning != 0 && o.random.drawBool(0.5) {
		// The operator could not reach those nodes, and they return later.
		cuts := o.separateNodes(plan.leftRunning, ^plan.leftRunning, allKinds)
		o.scheduleAfter(o.random.drawDuration(0, 2*o.getRecoveryTime()), func() { o.removeRules(cuts...) })
	}
	o.restoreCluster(plan)
	o.firstCurrentImage = len(o.images)
}

func (o *operatorFaultInjector) reinitializeMembers() {
	g := drawItem(o.random, o.global, drawItem(o.random, o.groups...))
	o.reinitializeNodes(drawSubset(o.random, g.nodes, drawItem(o.random, 0.6, 1)), drawItem(o.random, o.backups...))
	o.firstCurrentImage = len(o.images)
}

func (o *operatorFaultInjector) rollBackMajority() {
	g := drawItem(o.random, o.global, drawItem(o.random, o.groups...), o.groups[0])
	imageIndex := drawItem(o.random, len(o.images)-1, o.random.IntN(len(o.images)))
	// Disks from both sides of an init need not form a cluster.
	o.needsRestore = o.needsRestore || imageIndex < o.firstCurrentImage
	o.rollBackDisks(drawItem(o.random, o.drawMajority(g), g.nodes, o.listRegionNodes(o.drawRegion()), o.nodes), o.images[imageIndex], o.random.drawBool(0.5))
	if o.random.drawBool(0.3) {
		o.runFor(time.Second)
		o.attestAllDisksCurrent(g)
	}
}

// getRecoveryTime returns a time that exceeds, on the slowest clock, the wait for
// the longest permitted lease.
func (s *simulation) getRecoveryTime() time.Duration {
	drift := s.timing.MaxClockDrift
	return time.Duration(float64(drift.AddMargin(longestDuration))/float64(1-drift)) + 10*time.Second
}

// startLongHolders makes one client in each region contend for one lock of each
// namespace. A holder keeps it for as long as it has the longest permitted TTL.
func (s *simulation) startLongHolders() {
	for regionIndex := range s.groupSizes {
		for namespaceIndex := range s.policies {
			c := s.addClient(s.listGateways(formatRegion(regionIndex)), s.getLongestTTL())
			s.pollUntil(4*exchangeTime, func() bool {
				c.runStep(func() { c.holdWithLongestTTL(s.formatNamespace(namespaceIndex)) })
				return c.isStopped
			})
		}
	}
}

func (c *client) holdWithLongestTTL(namespace string) {
	s := c.simulation
	switch hasEnded := s.now >= s.faultsEndAt; {
	case len(c.grants) > 0:
		if hasEnded || c.grants[0].ttl < s.getLongestTTL() {
			c.grants[0].release("")
		}
	case !hasEnded && c.unfinishedCallCount == 0:
		if c.sessions[0].ttl != s.getLongestTTL() {
			c.sessions[0] = c.openSession(s.getLongestTTL())
		}
		c.acquire(&clientcore.Acquisition{Namespace: namespace, Name: longHeldLock, Wait: true}, func(*grant) {
			if s.hasDiscardedHistory() {
				s.countEvent("grants after a mistake")
			}
		})
	}
}

// finishMistakes requires a complete recovery. If a mistake may have left the
// cluster waiting for the operator, a restore by the runbook comes first.
func (s *simulation) finishMistakes() {
	s.removeRules(s.network.rules...)
	for _, n := range s.nodes {
		n.start()
	}
	if s.needsRestore {
		s.restoreCluster(restorePlan{})
	}
	// A rolled back group may start its wait only after that of a rolled back global log.
	for deadline := s.now + 2*s.getRecoveryTime(); s.now < deadline; {
		if s.runFor(5 * time.Second); s.checkTables(func(*meridianv1.NamespaceStatus) bool { return true }) == nil {
			break
		}
	}
	s.runFor(2 * time.Second)
	s.faultsEndAt, s.livenessTimeout = s.now, s.livenessTimeout+2*s.getRecoveryTime()
	s.removeRules(s.network.rules...)
	s.checkRecovery()
}
