package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	witnessRegion    = "witness"
	matureClusterAge = 24 * time.Hour
)

// parameters describes the cluster of one run.
type parameters struct {
	// groupSizes has the replica count of each region's group.
	groupSizes   []int
	witnessCount int
	// Unless these are set, the role runs in the processes of the replicas.
	hasSeparateVoters, hasSeparateGateways bool
	// embeddedGatewayCount is the number of a region's replicas that have a gateway, unless those are separate.
	embeddedGatewayCount int
	// votersPerRegion applies to voters that run in the processes of the replicas.
	votersPerRegion int
	// hasSpares adds a replica and a voter that are not founding members.
	hasSpares bool
	// spareGroupSize is 0 unless the run has the group spareGroupName.
	spareGroupSize int
	// hasSharedNodes gives the replicas of each region a second group. The spare group then runs
	// on those of region a, and has no stores until it is added.
	hasSharedNodes bool
	// hasRelays lets an unresponsive link between regions use a third region.
	hasRelays bool
	// hasBootstrapFaults starts the faults before the new global log has finished its first round.
	hasBootstrapFaults bool
	// hasUniqueIDs sets recover_by_machines.
	hasUniqueIDs bool
	// isUnattended keeps the operator from attesting any node as stopped.
	isUnattended bool
	// clusterAge is how far the wall time advances when that round ends. Token ranges grow for the first 10 hours.
	clusterAge time.Duration
	// policies has the policy of each initial namespace.
	policies []string
	// namespacePrefix starts the name of every namespace. maxTTL is that of each new one, or 0.
	namespacePrefix string
	maxTTL          time.Duration

	timing config.Timing
	// tuning is zero for the production values of each role.
	tuning    replication.Tuning
	clockMode clockMode
	capacity  capacity
	// needsWallClocks keeps the wall clocks of a majority of the voters correct. Tokens
	// rest on them after an operator has discarded every record of the earlier ones.
	needsWallClocks bool
	// Each delay is the greatest without a fault. Network delays are one-way.
	wanDelay, lanDelay, diskDelay, stepCost time.Duration
	// hidesGroupUpgrades makes the global log treat every group like one of the previous format, as during an upgrade.
	hidesGroupUpgrades bool
	// encodesMessages gives each receiver a decoded copy, as a socket would.
	encodesMessages bool
}

func drawParameters(random generator) parameters {
	p := parameters{
		witnessCount:         drawItem(random, 0, 1, 1, 2),
		hasSeparateVoters:    random.drawBool(0.5),
		hasSeparateGateways:  random.drawBool(0.6),
		embeddedGatewayCount: 2,
		hasSpares:            random.drawBool(0.25),
		spareGroupSize:       drawItem(random, 0, 0, 0, 0, 0, 1, 3),
		votersPerRegion:      drawItem(random, 1, 1, 3),
		hasSharedNodes:       random.drawBool(0.25),
		hasRelays:            random.drawBool(0.7),
		clusterAge:           drawItem(random, 0, matureClusterAge),
		clockMode:            clockMode(random.IntN(int(clockModeCount))),
		lanDelay:             random.drawLogDuration(100*time.Microsecond, 4*time.Millisecond),
		diskDelay:            random.drawLogDuration(100*time.Microsecond, 12*time.Millisecond),
		stepCost:             random.drawLogDuration(time.Microsecond, 500*time.Microsecond),
		encodesMessages:      random.drawBool(0.5),
		tuning: replication.Tuning{
			SnapshotInterval: drawItem(random, 1, 8<<10, 1<<20),
			RetainedLogSize:  drawItem(random, 256, 2<<10, 1<<20),
			SegmentSize:      drawItem[int64](random, 1<<10, 4<<10, 32<<10),
		},
	}
	p.tuning.SnapshotChunkSize = int(p.tuning.SegmentSize / 4)
	regionCount := drawItem(random, 2, 2, 3)
	if random.drawBool(0.03) {
		regionCount, p.witnessCount = 5, 2
	}
	for range regionCount {
		p.groupSizes = append(p.groupSizes, drawItem(random, 1, 1, 3, 3, 3, 5))
	}
	for range 1 + random.IntN(regionCount) {
		p.policies = append(p.policies, drawItem(random, "any-peer", "any-peer", "majority", "fast", "pinned"))
	}
	drift := drawItem[clock.Drift](random, 0.001, 0.1, 0.1, 0.3)
	// The shortest lease must outlast the round trips that pass it on to a client.
	p.wanDelay = min(random.drawLogDuration(4*time.Millisecond, 125*time.Millisecond), drift.SubtractMargin(protocol.MinSessionTTL)/12)
	p.timing = config.Timing{
		MaxClockDrift:           drift,
		DelegationDuration:      drawDelegationDuration(random),
		RegionalElectionTimeout: random.drawDuration(150*time.Millisecond, 400*time.Millisecond),
		GlobalElectionTimeout:   random.drawDuration(250*time.Millisecond, 600*time.Millisecond) + 6*p.wanDelay,
		UnreachableTimeout:      random.drawDuration(time.Second, 3*time.Second),
		FailbackHoldDown:        random.drawLogDuration(100*time.Millisecond, 5*time.Second),
	}
	p.drawProductionSettings(random)
	return p
}

// drawProductionSettings replaces each setting by that of a production cluster in about
// a fifth of the runs, and all of them together in some.
func (p *parameters) drawProductionSettings(random generator) {
	defaults, probability := config.DefaultTiming(), 0.17
	if random.drawBool(0.03) {
		probability = 1
	}
	for _, applySetting := range drawSubset(random, []func(){
		func() { p.timing.MaxClockDrift = defaults.MaxClockDrift },
		func() { p.timing.DelegationDuration = defaults.DelegationDuration },
		func() { p.timing.RegionalElectionTimeout = defaults.RegionalElectionTimeout },
		func() { p.timing.GlobalElectionTimeout = defaults.GlobalElectionTimeout },
		func() { p.timing.UnreachableTimeout = defaults.UnreachableTimeout },
		func() { p.timing.FailbackHoldDown = defaults.FailbackHoldDown },
		func() { p.tuning = replication.Tuning{} },
		func() { // The layout of docs/operating/deployment.md.
			p.groupSizes, p.votersPerRegion, p.witnessCount = slices.Repeat([]int{5}, len(p.groupSizes)), 3, 2
			p.hasSeparateVoters, p.hasRelays, p.embeddedGatewayCount = false, true, 5
		},
	}, probability) {
		applySetting()
	}
}

func drawDelegationDuration(random generator) time.Duration {
	return drawItem[time.Duration](random, 1000, 1000, 1500, 2000, 3000) * time.Millisecond
}

// formatRegion names a region, and also its group.
func formatRegion(index int) string { return string(rune('a' + index)) }

const secondGroupSuffix = "-second"

func formatSecondGroup(region string) string { return region + secondGroupSuffix }

func getGroupRegion(group string) string { return strings.TrimSuffix(group, secondGroupSuffix) }

func (p *parameters) formatNamespace(index int) string {
	return fmt.Sprint(p.namespacePrefix, "ns", index)
}

// buildConfig returns the configuration of the founding members.
func (p *parameters) buildConfig() *config.Config {
	cfg := &config.Config{Cluster: "simulation", Timing: p.timing}
	if p.hasUniqueIDs {
		cfg.RecoverByMachines = new(true)
	}
	for regionIndex, size := range p.groupSizes {
		region := formatRegion(regionIndex)
		for i := range size {
			replica := config.Node{Name: fmt.Sprint(region, i), Region: region, Group: region, Voter: i < p.votersPerRegion && !p.hasSeparateVoters}
			if p.hasSharedNodes {
				replica.AdditionalGroups = []string{formatSecondGroup(region)}
			}
			addConfigNode(cfg, replica, !p.hasSeparateGateways && i >= size-p.embeddedGatewayCount)
		}
		if p.hasSeparateVoters {
			addConfigNode(cfg, config.Node{Name: region + "-voter", Region: region, Voter: true}, false)
		}
		if p.hasSeparateGateways {
			addConfigNode(cfg, config.Node{Name: region + "-gateway", Region: region}, true)
		}
	}
	for i := range p.witnessCount {
		addConfigNode(cfg, config.Node{Name: fmt.Sprint("witness", i), Region: witnessRegion, Voter: true, Witness: true}, false)
	}
	for i, policy := range p.policies {
		cfg.Namespaces = append(cfg.Namespaces, config.Namespace{Name: p.formatNamespace(i), Group: formatRegion(i), Policy: policy, MaxTTL: p.maxTTL.String()})
		if p.hasSharedNodes && i%2 == 0 {
			cfg.Namespaces[i].Group = formatSecondGroup(formatRegion(i))
		}
	}
	return cfg
}

func addSpareNodes(cfg *config.Config) {
	addConfigNode(cfg, config.Node{Name: "spare-replica", Region: formatRegion(0), Group: formatRegion(0)}, false)
	addConfigNode(cfg, config.Node{Name: "spare-voter", Region: formatRegion(1), Voter: true}, false)
}

func (p *parameters) addSpareGroup(cfg *config.Config) {
	if p.hasSharedNodes {
		for i := range min(p.spareGroupSize, p.groupSizes[0]) {
			cfg.Nodes[i].AdditionalGroups = append(cfg.Nodes[i].AdditionalGroups, spareGroupName)
		}
		return
	}
	for i := range p.spareGroupSize {
		addConfigNode(cfg, config.Node{Name: fmt.Sprint(spareGroupName, i), Region: formatRegion(0), Group: spareGroupName}, false)
	}
}

// addConfigNode sets the addresses that validation requires. Nothing uses them.
func addConfigNode(cfg *config.Config, node config.Node, isGateway bool) {
	node.PeerAddress, node.DataDirectory = node.Name+".invalid:1", dataDirectory
	if isGateway {
		node.ClientAddress = node.Name + ".invalid:2"
	}
	cfg.Nodes = append(cfg.Nodes, node)
}
