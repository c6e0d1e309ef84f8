// Package harness runs a Meridian cluster on this machine for a benchmark, observes its
// processes, and reports measurements beside their targets.
package harness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cinderholt/meridian/bench/internal/identities"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// Options configures StartCluster.
type Options struct {
	// Cluster describes the nodes. Its DataDirectory is the parent of the run's temporary
	// directory, and its ConfigureProcess is ignored.
	Cluster devcluster.Options
	// Name is a part of that directory's name.
	Name string
	// IdentityCount is the number of client identities, each with every right.
	IdentityCount int
	// ServerCores is the GOMAXPROCS of each server, unless it is 0.
	ServerCores int
	// SelectCPUs, if set, returns the CPUs to which a node is pinned.
	SelectCPUs func(devcluster.NodeSpec) []int
	// ProfilesServers enables ToggleProfiles. The profiles go to ProfileDirectory. If that is
	// empty, they go to the run's directory, which is then kept.
	ProfilesServers  bool
	ProfileDirectory string
	KeepsData        bool
	Progress         io.Writer
}

// Cluster is a running cluster with its temporary directory.
type Cluster struct {
	*devcluster.Cluster
	// Directory may also hold the caller's files.
	Directory   string
	Credentials identities.Files
	options     Options
}

// StartCluster creates a cluster and waits until it is ready.
func StartCluster(ctx context.Context, options Options) (_ *Cluster, err error) {
	c := &Cluster{options: options}
	if c.Directory, err = os.MkdirTemp(options.Cluster.DataDirectory, "meridian-"+options.Name+"-"); err != nil {
		return nil, err
	}
	if options.ProfileDirectory == "" {
		c.options.ProfileDirectory, c.options.KeepsData = c.Directory, options.KeepsData || options.ProfilesServers
	}
	if c.options.KeepsData {
		fmt.Fprintf(options.Progress, "%s: keeping %s\n", options.Name, c.Directory)
	}
	if err := c.startNodes(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context) (err error) {
	if c.options.ProfileDirectory, err = filepath.Abs(c.options.ProfileDirectory); err != nil {
		return err
	}
	nodes := c.options.Cluster
	nodes.DataDirectory, nodes.ConfigureProcess, nodes.EditConfig = filepath.Join(c.Directory, "cluster"), c.configureProcess, c.editConfig
	if c.Cluster, err = devcluster.Start(ctx, nodes); err != nil {
		return err
	}
	c.Credentials, err = identities.IssueCertificates(c.CertificateDirectory(), c.options.IdentityCount)
	return err
}

func (c *Cluster) editConfig(cfg *config.Config) {
	if edit := c.options.Cluster.EditConfig; edit != nil {
		edit(cfg)
	}
	identities.AddAccessRules(cfg, c.options.IdentityCount)
}

func (c *Cluster) configureProcess(node devcluster.NodeSpec) (process devcluster.ProcessOptions) {
	process.Environment = []string{"MERIDIAN_CPU_PROFILE=" + filepath.Join(c.options.ProfileDirectory, node.Name+".pprof")}
	if c.options.ServerCores > 0 {
		process.Environment = append(process.Environment, fmt.Sprint("GOMAXPROCS=", c.options.ServerCores))
	}
	if c.options.SelectCPUs != nil {
		process.CPUs = c.options.SelectCPUs(node)
	}
	return process
}

// Stop ends the servers, and deletes Directory unless it is kept.
func (c *Cluster) Stop() {
	if c.Cluster != nil {
		c.Cluster.Stop()
	}
	if c.options.KeepsData {
		return
	}
	if err := os.RemoveAll(c.Directory); err != nil {
		fmt.Fprintf(c.options.Progress, "%s: warning: %v\n", c.options.Name, err)
	}
}

// ListRunningReplicas returns those of regions.
func (c *Cluster) ListRunningReplicas(regions ...string) []devcluster.NodeInfo {
	return slices.DeleteFunc(c.ListNodes(), func(node devcluster.NodeInfo) bool {
		return node.Group == "" || node.State != devcluster.StateRunning || !slices.Contains(regions, node.Region)
	})
}

// ToggleProfiles starts the CPU profiles of the replicas in region, or ends and writes them.
// It does nothing without Options.ProfilesServers.
func (c *Cluster) ToggleProfiles(region string) (err error) {
	if c.options.ProfilesServers {
		for _, node := range c.ListRunningReplicas(region) {
			err = errors.Join(err, syscall.Kill(node.PID, syscall.SIGUSR1))
		}
	}
	return err
}
