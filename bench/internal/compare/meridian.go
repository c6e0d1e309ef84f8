package compare

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const meridianName = "meridian"

var meridianSystem = system{
	name: meridianName, warmup: 2 * time.Second, concurrency: 122880, initialSparseRate: 100_000, hasGroups: true,
	installation:      "run `make build`, or pass --meridian-binary",
	getVersionCommand: func(options *Options) []string { return []string{options.MeridianBinary, "version"} },
	startCluster:      startMeridian,
}

func startMeridian(ctx context.Context, options clusterOptions) (*cluster, error) {
	// The global voter is nearly idle, and gets no CPUs of its own.
	cpusByNode := map[string][]int{region + "-voter": options.serverCPUs[0]}
	for index, cpus := range options.serverCPUs {
		cpusByNode[fmt.Sprintf("%s-%d", region, index+1)] = cpus
	}
	nodes, err := harness.StartCluster(ctx, harness.Options{
		Cluster: devcluster.Options{
			Binary: options.MeridianBinary, DataDirectory: options.DataDirectory, Regions: []string{region},
			ReplicaCount: options.ReplicaCount, GroupsPerNode: options.groupCount,
		},
		Name: "compare", IdentityCount: options.IdentityCount, SelectCPUs: func(node devcluster.NodeSpec) []int { return cpusByNode[node.Name] },
		ProfilesServers: options.ProfileServers, ProfileDirectory: options.OutputDirectory, Progress: options.Progress,
	})
	if err != nil {
		return nil, err
	}
	leader, leaderErr := nodes.FindLeader(ctx, region)
	tlsConfigs, loadErr := nodes.Credentials.LoadTLS()
	if err := errors.Join(leaderErr, loadErr); err != nil {
		nodes.Stop()
		return nil, err
	}
	running := &cluster{stop: nodes.Stop, toggleProfiles: func() error { return nodes.ToggleProfiles(region) }}
	for index, node := range nodes.ListRunningReplicas(region) {
		running.endpoints, running.processIDs = append(running.endpoints, node.ClientAddress), append(running.processIDs, node.PID)
		if node.Name == leader {
			running.leaderIndex = index
		}
	}
	running.newDriver = func(endpoints []string) driver.Driver {
		return driver.Meridian{Regions: map[string]client.Config{region: {Endpoints: endpoints}}, Identities: tlsConfigs, PinEndpoints: true}
	}
	return running, nil
}
