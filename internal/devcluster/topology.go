package devcluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// WitnessSite is the site of the two witnesses.
const WitnessSite = "witness"

// groupSuffixes distinguishes the groups of one node. The first has no suffix.
const groupSuffixes = "abcdefghijklmnop"

// defaultRoundTripMillis applies to pairs of sites that roundTripMillis omits.
const defaultRoundTripMillis = 150

var roundTripMillis = map[string]map[string]int{
	"us-east":      {"eu-central": 90, "ap-northeast": 150, "ap-southeast": 215, "sa-east": 115, WitnessSite: 80},
	"eu-central":   {"ap-northeast": 225, "ap-southeast": 160, "sa-east": 200, WitnessSite: 140},
	"ap-northeast": {"ap-southeast": 80, "sa-east": 245, WitnessSite: 100},
	"ap-southeast": {"sa-east": 250, WitnessSite: 165},
	"sa-east":      {WitnessSite: 175},
}

// ListDefaultRegions returns the regions of a cluster whose options name none.
func ListDefaultRegions() []string {
	return []string{"us-east", "eu-central", "ap-northeast", "ap-southeast", "sa-east"}
}

// GetRoundTrip returns the emulated round trip of a healthy link between two sites.
func GetRoundTrip(from, to string) time.Duration {
	if from == to {
		return 0
	}
	return time.Duration(cmp.Or(roundTripMillis[from][to], roundTripMillis[to][from], defaultRoundTripMillis)) * time.Millisecond
}

func (o Options) getOneWayDelay(from, to string) time.Duration {
	return GetRoundTrip(cmp.Or(o.SeparateSites[from], from), cmp.Or(o.SeparateSites[to], to)) / 2
}

// NodeSpec gives a node's name and roles.
type NodeSpec struct {
	Name string `json:"name"`
	// Region is the node's region, or WitnessSite.
	Region string `json:"region"`
	// Group makes the node a replica of that group.
	Group string `json:"group,omitempty"`
	// AdditionalGroups needs Group.
	AdditionalGroups []string `json:"additional_groups,omitempty"`
	Gateway          bool     `json:"gateway,omitempty"`
	// Voter makes the node a member of the global group. It is set for witnesses.
	Voter   bool `json:"voter,omitempty"`
	Witness bool `json:"witness,omitempty"`
}

// hasDisk reports whether the node is a member of a consensus group.
func (s NodeSpec) hasDisk() bool { return s.Group != "" || s.Voter }

// topology holds the options that are fixed when a cluster is created.
type topology struct {
	Regions          []string `json:"regions"`
	ReplicaCount     int      `json:"replica_count"`
	GroupsPerRegion  int      `json:"groups_per_region"`
	SeparateGateways int      `json:"separate_gateways"`
	GroupsPerNode    int      `json:"groups_per_node,omitempty"`
	// VotersPerRegion is 0 or 1 for one separate voter.
	VotersPerRegion int `json:"voters_per_region,omitempty"`
}

// applyOptions returns t with the non-zero fields of options.
func (t topology) applyOptions(options Options) topology {
	if len(options.Regions) > 0 {
		t.Regions = slices.Clone(options.Regions)
	}
	t.ReplicaCount = cmp.Or(options.ReplicaCount, t.ReplicaCount)
	t.GroupsPerRegion = cmp.Or(options.GroupsPerRegion, t.GroupsPerRegion)
	t.GroupsPerNode = cmp.Or(options.GroupsPerNode, t.GroupsPerNode)
	t.SeparateGateways = cmp.Or(options.SeparateGateways, t.SeparateGateways)
	t.VotersPerRegion = cmp.Or(options.VotersPerRegion, t.VotersPerRegion)
	return t
}

func (t topology) validate() error {
	switch {
	case t.ReplicaCount != 3 && t.ReplicaCount != 5:
		return fmt.Errorf("replica count (%d) must be 3 or 5", t.ReplicaCount)
	case !slices.Contains([]int{0, 1, 3}, t.VotersPerRegion):
		return fmt.Errorf("voters per region (%d) must be 1 or 3", t.VotersPerRegion)
	case t.GroupsPerRegion < 0 || t.SeparateGateways < 0:
		return fmt.Errorf("GroupsPerRegion (%d) and SeparateGateways (%d) must not be negative", t.GroupsPerRegion, t.SeparateGateways)
	case t.GroupsPerNode < 0 || t.GroupsPerNode > len(groupSuffixes):
		return fmt.Errorf("groups per node (%d) must be from 1 to %d", t.GroupsPerNode, len(groupSuffixes))
	case slices.Contains(t.Regions, WitnessSite):
		return fmt.Errorf("region name %q is reserved for the witnesses' site", WitnessSite)
	}
	return nil
}

func (t topology) String() string {
	return fmt.Sprintf("replicas=%d voters=%d groups_per_region=%d groups_per_node=%d separate_gateways=%d regions=%v",
		t.ReplicaCount, max(t.VotersPerRegion, 1), t.GroupsPerRegion, max(t.GroupsPerNode, 1), t.SeparateGateways, t.Regions)
}

func (t topology) listGroups(region string) []string {
	groups := []string{region}
	for number := 2; number <= t.GroupsPerRegion; number++ {
		groups = append(groups, fmt.Sprintf("%s-g%d", region, number))
	}
	return groups
}

func (t topology) listRegionNodes(region string) []NodeSpec {
	var specs []NodeSpec
	for _, group := range t.listGroups(region) {
		var additionalGroups []string
		for index := 1; index < t.GroupsPerNode; index++ {
			additionalGroups = append(additionalGroups, fmt.Sprintf("%s-%c", group, groupSuffixes[index]))
		}
		for index := range t.ReplicaCount {
			specs = append(specs, NodeSpec{
				Name: fmt.Sprintf("%s-%d", group, index+1), Region: region, Group: group, AdditionalGroups: additionalGroups, Gateway: t.SeparateGateways == 0,
			})
		}
	}
	for index := range t.SeparateGateways {
		specs = append(specs, NodeSpec{Name: fmt.Sprintf("%s-gateway-%d", region, index+1), Region: region, Gateway: true})
	}
	if t.VotersPerRegion <= 1 {
		return append(specs, NodeSpec{Name: region + "-voter", Region: region, Voter: true})
	}
	for index := range t.VotersPerRegion {
		specs[index].Voter = true
	}
	return specs
}

func (t topology) listNodes() []NodeSpec {
	var specs []NodeSpec
	for _, region := range t.Regions {
		specs = append(specs, t.listRegionNodes(region)...)
	}
	if len(t.Regions) > 1 {
		for _, name := range []string{"witness-1", "witness-2"} {
			specs = append(specs, NodeSpec{Name: name, Region: WitnessSite, Voter: true, Witness: true})
		}
	}
	return specs
}
