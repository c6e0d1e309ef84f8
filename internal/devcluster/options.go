package devcluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/cinderholt/meridian/internal/config"
)

// Options configures a cluster. Binary and DataDirectory are required.
type Options struct {
	// Binary is the path of the meridian executable.
	Binary string
	// DataDirectory holds the certificates, configuration files, logs and disks.
	// If it already holds a cluster, that cluster is restarted.
	DataDirectory string
	// BasePort is the first of the consecutive ports that the cluster listens on.
	// Zero selects free ports that no concurrent cluster can select.
	BasePort int

	// The next six fields are fixed when the cluster is created. On a restart,
	// each must be zero or unchanged.

	// Regions defaults to ListDefaultRegions. A single region has no witnesses
	// and no WAN emulator.
	Regions []string
	// ReplicaCount is the size of each group: 3 (the default) or 5.
	ReplicaCount int
	// GroupsPerRegion defaults to 1. Groups are named REGION, REGION-g2 and so on.
	// Each has the replicas GROUP-1, GROUP-2, ... and a namespace with its name.
	GroupsPerRegion int
	// GroupsPerNode defaults to 1. The replicas of each of those groups also host GROUP-b,
	// GROUP-c and so on, each with a namespace of its name.
	GroupsPerNode int
	// SeparateGateways is the number of gateway processes in each region, named
	// REGION-gateway-1 and so on. Zero embeds a gateway in each replica instead.
	SeparateGateways int
	// VotersPerRegion is 1 (the default) for a separate process REGION-voter, or 3
	// for a voter in each of the replicas REGION-1 to REGION-3.
	VotersPerRegion int

	// SeparateSites maps nodes to their regions. Each forms a site with its own name, so that
	// network faults can hit one machine.
	SeparateSites map[string]string
	// BlockDatagrams makes the WAN emulator forward no UDP.
	BlockDatagrams bool
	// Timing takes its zero fields from config.DefaultTiming.
	Timing config.Timing
	// ConfigureProcess, if set, is called before each start of a node's server.
	// It must not call the cluster's methods.
	ConfigureProcess func(NodeSpec) ProcessOptions
	// EditConfig, if set, edits the configuration each time it is written. It
	// must not change the nodes or call the cluster's methods.
	EditConfig func(*config.Config)
	// SkipReadyWait makes Start return without calling WaitUntilReady.
	SkipReadyWait bool
}

// ProcessOptions configures the server process of one node.
type ProcessOptions struct {
	// CPUs pins the process to these CPUs. It requires Linux.
	CPUs []int
	// Environment holds KEY=VALUE entries that are added to the inherited ones.
	Environment []string
}

// BuildBinary compiles the meridian command into outputDirectory and returns
// its path. The working directory must be in a module that provides it.
func BuildBinary(ctx context.Context, outputDirectory string, buildFlags ...string) (string, error) {
	path, err := filepath.Abs(filepath.Join(outputDirectory, "meridian"))
	if err != nil {
		return "", err
	}
	arguments := slices.Concat([]string{"build", "-o", path}, buildFlags, []string{"github.com/cinderholt/meridian/cmd/meridian"})
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return path, nil
}
