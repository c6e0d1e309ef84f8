package regional

// A busy leader tells its followers in which order to campaign if it fails, so that a slow machine does not win
// (journal/leader-choice.md). Ranks that each follower computed for itself could be equal, and split the votes.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/peerdelay"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A follower overtakes another if that is overtakingFactor times as slow. The followers
	// learn of a change at different times, so changes must be rare.
	overtakingFactor = 1.25
	// A window moves a follower's slowness by 1/slownessSmoothing of their difference.
	slownessSmoothing = 4
	// baseRoundTrip hides the differences between round trips that are all short.
	baseRoundTrip = 2 * time.Millisecond
)

// successorOrder ranks the followers of one term. The zero value has none.
type successorOrder struct {
	// nodes is replaced, never modified.
	nodes []string
	// slowness is comparable only between followers. It lacks those that have no recent measurement.
	slowness map[string]float64
}

// updateOrder takes the slowness that a window has shown for some of followers.
func (o *successorOrder) updateOrder(followers []string, samples map[string]float64) {
	nodes := slices.DeleteFunc(slices.Clone(o.nodes), func(node string) bool { return !slices.Contains(followers, node) })
	slowness := map[string]float64{}
	for _, node := range followers {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
		if sample := samples[node]; sample > 0 {
			previous := cmp.Or(o.slowness[node], sample)
			slowness[node] = previous + min(sample-previous, previous)/slownessSmoothing // One stall changes little.
		}
	}
	getSlowness := func(node string) float64 { return cmp.Or(slowness[node], math.Inf(1)) }
	for position := range nodes {
		fastest := slices.MinFunc(nodes[position:], func(a, b string) int { return cmp.Compare(getSlowness(a), getSlowness(b)) })
		if overtakingFactor*getSlowness(fastest) < getSlowness(nodes[position]) {
			index := slices.Index(nodes, fastest)
			nodes = slices.Insert(slices.Delete(nodes, index, index+1), position, fastest)
		}
	}
	o.nodes, o.slowness = nodes, slowness
}

// rankSuccessors runs at the end of each window. A follower's slowness is its round trip times its apply cost.
func (p *placement) rankSuccessors(now clock.Instant) {
	if !p.member.IsLeader() {
		p.successors = successorOrder{}
	}
	if !p.member.IsLeader() || !p.isBusy && len(p.successors.nodes) == 0 {
		return
	}
	samples := map[string]float64{}
	for node, report := range p.meter.ListReports(now) {
		if report.Probe.RoundTripUs > 0 {
			samples[node] = (peerdelay.FromMicroseconds(report.Probe.RoundTripUs) + baseRoundTrip).Seconds() / cmp.Or(p.speed.getSpeedup(report.ApplyCost), 1)
		}
	}
	followers := slices.DeleteFunc(p.member.ListVoters(), func(node string) bool { return node == p.environment.Node().Name })
	p.successors.updateOrder(followers, samples)
}
