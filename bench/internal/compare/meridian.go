package compare

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/identities"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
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
	processOptions := map[string]devcluster.ProcessOptions{region + "-voter": {CPUs: options.serverCPUs[0]}}
	running := &cluster{}
	for index, cpus := range options.serverCPUs {
		node, process := fmt.Sprintf("%s-%d", region, index+1), devcluster.ProcessOptions{CPUs: cpus}
		if options.ProfileServers {
			path, err := filepath.Abs(filepath.Join(options.OutputDirectory, node+".pprof"))
			if err != nil {
				return nil, err
			}
			running.profilePaths, process.Environment = append(running.profilePaths, path), []string{"MERIDIAN_CPU_PROFILE=" + path}
		}
		processOptions[node] = process
	}
	nodes, err := devcluster.Start(ctx, devcluster.Options{
		Binary: options.MeridianBinary, DataDirectory: options.directory, Regions: []string{region}, ReplicaCount: options.ReplicaCount,
		GroupsPerNode:    options.groupCount,
		EditConfig:       func(cfg *config.Config) { identities.AddAccessRules(cfg, options.IdentityCount) },
		ConfigureProcess: func(node devcluster.NodeSpec) devcluster.ProcessOptions { return processOptions[node.Name] },
	})
	if err != nil {
		return nil, err
	}
	leader, leaderErr := nodes.FindLeader(ctx, region)
	credentials, issueErr := identities.IssueCertificates(nodes.CertificateDirectory(), options.IdentityCount)
	tlsConfigs, loadErr := credentials.LoadTLS()
	if err := errors.Join(leaderErr, issueErr, loadErr); err != nil {
		nodes.Stop()
		return nil, err
	}
	for index, node := range slices.DeleteFunc(nodes.ListNodes(), func(node devcluster.NodeInfo) bool { return node.Group == "" }) {
		running.endpoints, running.processIDs = append(running.endpoints, node.ClientAddress), append(running.processIDs, node.PID)
		if node.Name == leader {
			running.leaderIndex = index
		}
	}
	running.stop = nodes.Stop
	running.newDriver = func(endpoints []string) driver.Driver {
		return driver.Meridian{Regions: map[string]client.Config{region: {Endpoints: endpoints}}, Identities: tlsConfigs, PinEndpoints: true}
	}
	return running, nil
}
