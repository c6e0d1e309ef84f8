package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
)

// outage is a set of faults that last until end, long enough for the oracle to bind.
type outage struct {
	*simulation
	oracle *availabilityOracle
	end    time.Duration
}

// outageFault is one kind of fault of an outage.
type outageFault struct {
	name   string
	inject func(*outage)
}

// An outage combines one fault of each list.
var (
	siteOutages = []outageFault{
		{"no site fault", func(*outage) {}},
		{"cut link", (*outage).cutOwnerLink},
		{"two sides", (*outage).splitInTwo},
		{"three sides", func(o *outage) { o.splitSites(3) }},
		{"isolated region", (*outage).isolateOwner},
		{"killed region", func(o *outage) { o.stopNodes(o.drawOwner(), (*node).kill) }},
		{"region without power", func(o *outage) { o.stopNodes(o.drawOwner(), (*node).cutPower) }},
		{"no global quorum", (*outage).endGlobalQuorum},
	}
	machineOutages = []outageFault{
		{"no machine fault", func(*outage) {}},
		{"one machine down in each site", (*outage).stopOneMachinePerSite},
		{"one machine restarting in each site", func(o *outage) { o.restartMachines(1, o.oracle.sites...) }},
		{"rolling restarts", (*outage).restartAllMachines},
		{"rolling restart in one region", (*outage).restartOneRegion},
		{"restarted majority", func(o *outage) {
			o.restartMajority(drawItem(o.random, o.groups[0], o.global, drawItem(o.random, o.groups...)))
		}},
	}
)

var directedOutages = []Scenario{
	newOutageScenario("split-with-machines-down", (*outage).splitInTwo, (*outage).stopOneMachinePerSite, obligationSplitAndMachineDown),
	newOutageScenario("isolated-owner-with-machines-down", (*outage).isolateOwner, (*outage).stopOneMachinePerSite, obligationTakeover),
	newOutageScenario("cut-link-with-machines-down", (*outage).cutOwnerLink, (*outage).stopOneMachinePerSite, obligationRelay),
	newOutageScenario("restarts-without-global-quorum", (*outage).endGlobalQuorum, (*outage).restartAllMachines, obligationNoGlobalQuorum),
	newOutageScenario("restarted-majority", func(*outage) {}, func(o *outage) { o.restartMajority(o.groups[0]) }, obligationRestartedMajority),
	{"requests-across-cut-link", runRequestsAcrossCutLink},
	{"region-restart-without-voters", runRegionRestartWithoutVoters},
	{"takeover-without-gateways", runTakeoverWithoutGateways},
}

// configureOutages selects the default timing, for which the promises state their bounds.
func (s *simulation) configureOutages(regionCount int) {
	s.groupSizes, s.witnessCount = slices.Repeat([]int{3}, regionCount), 2
	s.groupSizes[0] = drawItem(s.random, 3, 3, 5)
	s.hasSpares, s.spareGroupSize, s.hasRelays, s.hasSeparateGateways = false, 0, true, s.random.drawBool(0.2)
	s.hasSeparateVoters, s.votersPerRegion = s.random.drawBool(0.4), drawItem(s.random, 1, 3, 3)
	s.policies = []string{"any-peer", drawItem(s.random, "any-peer", "majority"), drawItem(s.random, "any-peer", "majority", "fast", "pinned")}
	s.timing, s.wanDelay = config.DefaultTiming(), s.random.drawDuration(40*time.Millisecond, 125*time.Millisecond)
	s.timing.FailbackHoldDown = drawItem(s.random, 5*time.Second, s.timing.FailbackHoldDown)
	s.tuning = replication.Tuning{SnapshotInterval: 1 << 20, RetainedLogSize: 1 << 20, SegmentSize: 32 << 10}
}

func (s *simulation) startOutageRun() *outage {
	s.faultsEndAt, s.livenessTimeout = time.Hour, 2*s.livenessTimeout
	s.startCluster()
	s.waitUntil(s.checkLocksFree)
	s.waitUntil(s.checkMembersVote)
	o := &outage{simulation: s, oracle: s.startOracle()}
	s.runFor(regionalCatchUpTime)
	return o
}

// runRandomOutages runs a few outages in a row, with or without a recovery between them.
func (s *simulation) runRandomOutages() {
	s.configureOutages(drawItem(s.random, 3, 5, 5))
	o := s.startOutageRun()
	for range 1 + s.random.IntN(3) {
		o.runOutage(drawItem(s.random, siteOutages...), drawItem(s.random, machineOutages...), drawItem(s.random, 8*time.Second, o.getFullDuration(), o.getFullDuration()))
		s.runFor(drawItem(s.random, 3*time.Second, 3*time.Second, o.getFullDuration()))
	}
	s.finishScript()
}

// getFullDuration returns a duration in which a lease times out and is taken over.
func (o *outage) getFullDuration() time.Duration {
	return o.getPromiseTime() + takeoverMargin + 2*serviceTimeout
}

// runOutage injects two faults in either order, up to a few seconds apart.
func (o *outage) runOutage(first, second outageFault, duration time.Duration) {
	if o.random.drawBool(0.5) {
		first, second = second, first
	}
	delay := o.random.drawLogDuration(10*time.Millisecond, 5*time.Second)
	o.end = o.now + delay + duration
	o.injectOutageFault(first)
	o.runFor(delay)
	o.injectOutageFault(second)
	o.runFor(o.end - o.now)
}

func (o *outage) injectOutageFault(kind outageFault) {
	o.tracef("outage until %s: %s", o.end, kind.name)
	o.countEvent("outage: " + kind.name)
	kind.inject(o)
}

func (o *outage) shuffleRegions() (regions []nodeSet) {
	for _, index := range o.random.Perm(len(o.groupSizes)) {
		regions = append(regions, o.selectRegion(formatRegion(index)))
	}
	return regions
}

// drawOwner returns the region of a namespace, or no node if that has no owner.
func (o *outage) drawOwner() nodeSet {
	return o.selectRegion(getGroupRegion(drawItem(o.random, o.directory.Namespaces...).Group))
}

func (o *outage) separateUntilEnd(side, otherSide nodeSet) {
	o.addRuleUntil(o.end, &rule{from: side, to: otherSide, kinds: allKinds, effect: effectDrop})
	o.addRuleUntil(o.end, &rule{from: otherSide, to: side, kinds: allKinds, effect: effectDrop})
}

func (o *outage) isolateOwner() {
	owner := o.drawOwner()
	o.separateUntilEnd(owner, ^owner)
}

func (o *outage) cutOwnerLink() {
	owner := o.drawOwner()
	o.separateUntilEnd(owner, slices.DeleteFunc(o.shuffleRegions(), func(region nodeSet) bool { return region == owner })[0])
}

func (o *outage) splitInTwo() { o.splitSites(2) }

// splitSites distributes the regions over sideCount sides, and the witnesses to any side.
func (o *outage) splitSites(sideCount int) {
	sides := make([]nodeSet, sideCount)
	sides[o.random.IntN(sideCount)] = o.selectRegion(witnessRegion)
	for index, region := range o.shuffleRegions() {
		sides[index%sideCount] |= region
	}
	for _, side := range sides[1:] {
		o.separateUntilEnd(side, ^side)
	}
}

// endGlobalQuorum stops every voter that has its own machine, or else kills the
// witnesses and splits the regions into pairs.
func (o *outage) endGlobalQuorum() {
	if o.hasSeparateVoters {
		o.stopNodes(newNodeSet(o.global.nodes...), drawItem(o.random, (*node).kill, (*node).cutPower))
		return
	}
	o.stopNodes(o.selectRegion(witnessRegion), (*node).kill)
	for index := 1; index < len(o.groupSizes); index += 2 {
		pair := o.selectRegion(formatRegion(index-1)) | o.selectRegion(formatRegion(index))
		o.separateUntilEnd(pair, ^pair)
	}
}

func (o *outage) stopNodes(nodes nodeSet, stop func(n *node, restartAt time.Duration)) {
	for _, n := range o.selectNodes(nodes.contains) {
		stop(n, o.end)
	}
}

func (o *outage) stopOneMachinePerSite() {
	for _, site := range o.oracle.sites {
		n := drawItem(o.random, o.selectNodes(site.nodes.contains)...)
		drawItem(o.random, (*node).kill, (*node).cutPower, (*node).pauseUntil, func(n *node, _ time.Duration) {
			o.separateUntilEnd(newNodeSet(n), ^newNodeSet(n))
		})(n, o.end)
	}
}

func (o *outage) restartAllMachines() { o.restartMachines(len(o.nodes), o.oracle.sites...) }

// restartOneRegion spares region a, which owns the first namespace.
func (o *outage) restartOneRegion() {
	o.restartMachines(len(o.nodes), o.oracle.findSite(formatRegion(1+o.random.IntN(len(o.groupSizes)-1))))
}

// restartMachines restarts up to machineCount machines of each of sites in turn, again and again.
func (o *outage) restartMachines(machineCount int, sites ...*siteModel) {
	end := o.end
	for _, site := range sites {
		nodes := o.selectNodes(site.nodes.contains)
		order, restartCount := o.random.Perm(len(nodes))[:min(machineCount, len(nodes))], 0
		o.pollUntil(o.random.drawDuration(3*time.Second, 7*time.Second), func() bool {
			if o.now < end {
				restartCount++
				nodes[order[restartCount%len(order)]].kill(o.now + o.random.drawDuration(0, time.Second))
			}
			return o.now >= end
		})
	}
}

// restartMajority kills a majority or all of the processes of one group, and restarts
// at least a majority within a second.
func (o *outage) restartMajority(g *group) {
	for rank, index := range o.random.Perm(len(g.nodes)) {
		switch n := g.nodes[index]; {
		case rank <= len(g.nodes)/2 || o.random.drawBool(0.2):
			n.kill(o.now + o.random.drawDuration(0, time.Second))
		case o.random.drawBool(0.75):
			n.kill(o.end)
		}
	}
}

// newOutageScenario returns a scenario of one outage in five regions, during which
// the oracle must have checked expectedObligation.
func newOutageScenario(name string, injectFirst, injectSecond func(*outage), expectedObligation string) Scenario {
	return Scenario{name, func(s *simulation) {
		s.configureOutages(5)
		s.policies, s.hasSeparateVoters, s.hasSeparateGateways, s.votersPerRegion = s.policies[:1], false, false, 3
		o := s.startOutageRun()
		o.runOutage(outageFault{name, injectFirst}, outageFault{name, injectSecond}, o.getFullDuration())
		o.finishWithObligation(expectedObligation)
	}}
}

// runRegionRestartWithoutVoters restarts every process of a region while no voter
// runs, so that only other regions' replicas have the directory.
//
// Expected: the region grants again within the oracle's bound.
func runRegionRestartWithoutVoters(s *simulation) {
	s.configureOutages(3)
	s.policies, s.hasSeparateVoters = []string{"any-peer", "any-peer"}, true
	o := s.startOutageRun()
	o.end = s.now + probeTTL
	o.endGlobalQuorum()
	for _, n := range s.listRegionNodes("a") {
		n.kill(s.now + exchangeTime)
	}
	s.runFor(probeTTL)
	o.finishWithObligation(obligationRestartedMajority)
}

// runTakeoverWithoutGateways kills the owner's region and every gateway, so that no client can send a request.
//
// Expected: another region takes over within the oracle's bound.
func runTakeoverWithoutGateways(s *simulation) {
	s.configureOutages(3)
	s.policies, s.hasSeparateGateways = s.policies[:1], true
	o := s.startOutageRun()
	o.end = s.now + o.getFullDuration()
	o.stopNodes(o.drawOwner()|newNodeSet(s.selectNodes((*node).IsGateway)...), (*node).kill)
	s.runFor(o.getFullDuration())
	o.finishWithObligation(obligationTakeover)
}

// runRequestsAcrossCutLink cuts the link between a client's region and the owner, while the
// first machine of each region is down.
//
// Expected: no request fails.
func runRequestsAcrossCutLink(s *simulation) {
	s.startDefaultTimingScript(5)
	for _, g := range s.groups[:len(s.groupSizes)] {
		g.nodes[0].kill(never)
	}
	s.runFor(2 * serviceTimeout)
	c := s.addClient(s.listGateways("b")[1:], probeTTL)
	sendRequests := func() {
		for end := s.now + probeTTL; s.now < end; s.runFor(probeInterval) {
			c.runStep(func() {
				c.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: fmt.Sprint(int64(s.now))}, func(g *grant) { g.release("") })
			})
		}
	}
	sendRequests()
	s.requireNoError(c.lastError)
	s.separateNodes(s.selectRegion("a"), s.selectRegion("b"), allKinds)
	sendRequests()
	s.expectCondition(c.lastError == nil, "no request across the cut link fails (%v)", c.lastError)
	s.finishScript()
}

// finishWithObligation fails a scenario in which the oracle never checked the obligation called name.
func (o *outage) finishWithObligation(name string) {
	if o.result.Counters[name] == 0 {
		o.failCheck(checkAvailability, "the oracle did not check %q", name)
	}
	o.finishScript()
}
