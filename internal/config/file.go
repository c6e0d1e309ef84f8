package config

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// maxFileSize bounds a configuration file. 1,000 nodes take about 200 KiB.
const maxFileSize = 8 << 20

// document is the layout of the file.
type document struct {
	Cluster            string           `toml:"cluster"`
	Generation         uint32           `toml:"generation"`
	RebalanceThreshold int              `toml:"rebalance_threshold,omitempty"`
	RecoverByMachines  *bool            `toml:"recover_by_machines,omitempty"`
	Timing             timingTable      `toml:"timing"`
	TLS                TLS              `toml:"tls,omitempty"`
	Nodes              []Node           `toml:"node,omitempty"`
	Namespaces         []Namespace      `toml:"namespace,omitempty"`
	Access             []AccessRule     `toml:"access,omitempty"`
	Limits             []IdentityLimits `toml:"limits,omitempty"`
}

// timingTable is Timing with durations as text.
type timingTable struct {
	MaxClockDrift           clock.Drift `toml:"max_clock_drift"`
	DelegationDuration      string      `toml:"delegation_duration"`
	RegionalElectionTimeout string      `toml:"regional_election_timeout"`
	GlobalElectionTimeout   string      `toml:"global_election_timeout"`
	UnreachableTimeout      string      `toml:"unreachable_timeout"`
	FailbackHoldDown        string      `toml:"failback_hold_down"`
}

// durationField links a duration to its key, its text and its lower bound.
type durationField struct {
	key     string
	value   *time.Duration
	text    *string
	minimum time.Duration
}

func listDurationFields(timing *Timing, table *timingTable) []durationField {
	return []durationField{
		{"delegation_duration", &timing.DelegationDuration, &table.DelegationDuration, minDelegationDuration},
		{"regional_election_timeout", &timing.RegionalElectionTimeout, &table.RegionalElectionTimeout, minTimeout},
		{"global_election_timeout", &timing.GlobalElectionTimeout, &table.GlobalElectionTimeout, minTimeout},
		{"unreachable_timeout", &timing.UnreachableTimeout, &table.UnreachableTimeout, minTimeout},
		{"failback_hold_down", &timing.FailbackHoldDown, &table.FailbackHoldDown, minTimeout},
	}
}

// Load reads and validates the file at path. Relative paths in the file are
// relative to its directory, and are absolute in the result.
func Load(path string) (*Config, error) {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("resolve configuration path %s: %w", path, err)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	config, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	resolvePath(&config.TLS.Directory, directory)
	for i := range config.Nodes {
		resolvePath(&config.Nodes[i].DataDirectory, directory)
	}
	return config, nil
}

func resolvePath(path *string, directory string) {
	if *path != "" && !filepath.IsAbs(*path) {
		*path = filepath.Join(directory, *path)
	}
}

// Parse decodes the contents of a file, applies defaults and validates the
// result. It leaves relative paths unchanged.
func Parse(data []byte) (*Config, error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("the file must not exceed %d bytes", maxFileSize)
	}
	file := document{Timing: formatTiming(DefaultTiming())}
	if err := decodeTOML(data, &file); err != nil {
		return nil, err
	}
	timing, err := parseTiming(file.Timing)
	if err != nil {
		return nil, err
	}
	config := &Config{
		Cluster: file.Cluster, Generation: file.Generation, RebalanceThreshold: file.RebalanceThreshold, Timing: timing, TLS: file.TLS,
		RecoverByMachines: file.RecoverByMachines,
		Nodes:             file.Nodes, Namespaces: file.Namespaces, Access: file.Access, Limits: file.Limits,
	}
	for i := range config.Nodes {
		node := &config.Nodes[i]
		node.Voter = node.Voter || node.Witness
		node.PeerListenAddress = cmp.Or(node.PeerListenAddress, node.PeerAddress)
	}
	for _, rule := range config.Access {
		for i, right := range rule.Rights {
			rule.Rights[i] = strings.ToLower(right)
		}
	}
	config.assignNamespaces()
	if err := config.Validate(); err != nil {
		return nil, err
	}
	return config, nil
}

// assignNamespaces gives the namespaces that name only a region to that region's
// groups, in round-robin order.
func (c *Config) assignNamespaces() {
	groupsByRegion, assignedCounts := c.listGroupsByRegion(), map[string]int{}
	for i := range c.Namespaces {
		namespace := &c.Namespaces[i]
		groups := groupsByRegion[namespace.Region]
		if namespace.Group == "" && len(groups) > 0 {
			namespace.Group = groups[assignedCounts[namespace.Region]%len(groups)]
			assignedCounts[namespace.Region]++
		}
		if slices.Contains(groups, namespace.Group) {
			namespace.Region = ""
		}
		namespace.Policy = strings.ToLower(namespace.Policy)
	}
}

// listGroupsByRegion returns the groups of each region, in file order.
func (c *Config) listGroupsByRegion() map[string][]string {
	groups := map[string][]string{}
	for _, node := range c.Nodes {
		for _, group := range node.ListGroups() {
			if !slices.Contains(groups[node.Region], group) {
				groups[node.Region] = append(groups[node.Region], group)
			}
		}
	}
	return groups
}

// Marshal returns the configuration as a file that Load reads back.
func (c *Config) Marshal() ([]byte, error) {
	file := document{
		Cluster: c.Cluster, Generation: c.Generation, RebalanceThreshold: c.RebalanceThreshold, Timing: formatTiming(c.Timing), TLS: c.TLS,
		RecoverByMachines: c.RecoverByMachines,
		Nodes:             slices.Clone(c.Nodes), Namespaces: c.Namespaces, Access: c.Access, Limits: c.Limits,
	}
	for i := range file.Nodes {
		if node := &file.Nodes[i]; node.PeerListenAddress == node.PeerAddress {
			node.PeerListenAddress = ""
		}
	}
	return toml.Marshal(file)
}

func formatTiming(timing Timing) timingTable {
	table := timingTable{MaxClockDrift: timing.MaxClockDrift}
	for _, field := range listDurationFields(&timing, &table) {
		*field.text = field.value.String()
	}
	return table
}

func parseTiming(table timingTable) (Timing, error) {
	timing := Timing{MaxClockDrift: table.MaxClockDrift}
	for _, field := range listDurationFields(&timing, &table) {
		var err error
		if *field.value, err = time.ParseDuration(strings.ToLower(strings.TrimSpace(*field.text))); err != nil {
			return Timing{}, fmt.Errorf(`timing.%s (%.80q) must be a duration such as "15s" or "250ms"`, field.key, *field.text)
		}
	}
	return timing, nil
}
