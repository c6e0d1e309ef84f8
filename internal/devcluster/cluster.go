// Package devcluster runs a whole cluster on one machine, as separate processes
// joined by an emulated WAN, and injects faults into it. It backs `meridian
// dev`, the end-to-end tests and the benchmarks.
//
// A parameter called target is the name of a node, or of a site (a region or
// WitnessSite), which stands for all of its nodes.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// clusterStopTimeout is short, because no node is left to take over leadership.
const clusterStopTimeout = 3 * time.Second

var errStopped = errors.New("the dev cluster is stopped")

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	options  Options
	paths    layout
	topology topology
	lockFile *os.File
	network  *wanproxy.Network
	stopOnce sync.Once

	mutex sync.Mutex
	ports PortAllocator
	nodes []*node
	// config has every node's real peer address.
	config  *config.Config
	stopped bool
}

// Start creates or restarts the cluster in options.DataDirectory and waits
// until it is ready. ctx bounds only the start; the caller must call Stop. On
// Linux the nodes also die with the calling process.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.BasePort < 0 || options.BasePort > math.MaxUint16 {
		return nil, fmt.Errorf("base port (%d) must be between 0 and %d", options.BasePort, math.MaxUint16)
	}
	paths, err := newLayout(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	lockFile, err := paths.acquireLock(ctx)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, paths: paths, lockFile: lockFile, network: wanproxy.NewNetwork(options.getOneWayDelay), ports: PortAllocator{basePort: options.BasePort}}
	err = c.prepareDirectory(ctx)
	if err == nil {
		err = c.startNodes(ctx, c.nodes)
	}
	if err == nil && !options.SkipReadyWait {
		err = c.WaitUntilReady(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Stop ends every process and releases the ports and the data directory, whose
// files remain. Further calls have no effect.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.mutex.Lock()
		c.stopped = true
		nodes := c.nodes
		c.mutex.Unlock()
		c.stopNodes(nodes, syscall.SIGTERM, clusterStopTimeout)
		c.network.Close()
		c.ports.ReleaseBlocks()
		c.lockFile.Close()
	})
}

// prepareDirectory does everything that precedes the start of the servers.
func (c *Cluster) prepareDirectory(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loaded, err := loadManifest(c.paths, c.options)
	if err != nil {
		return err
	}
	c.topology = loaded.Topology
	if c.nodes, err = c.allocateNodes(ctx, loaded.Nodes); err != nil {
		return err
	}
	if err := c.writeConfigs(ctx); err != nil {
		return err
	}
	if loaded.Initialized {
		return nil
	}
	return c.initializeCluster(ctx)
}

// initializeCluster creates the certificates and disks, in place of any that
// an interrupted attempt left. The caller holds c.mutex.
func (c *Cluster) initializeCluster(ctx context.Context) error {
	if err := c.saveManifest(false); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(c.paths.nodesDirectory()), os.RemoveAll(c.CertificateDirectory())); err != nil {
		return err
	}
	// The markers of a deleted cluster at this path would be reported as disk rollbacks.
	// An unusable marker directory is no error here: each node logs it, and runs without one.
	_ = vfs.RemoveMarkers(c.paths.nodesDirectory())
	if err := pki.CreateAuthority(c.CertificateDirectory()); err != nil {
		return err
	}
	if err := pki.IssueClientCertificate(c.CertificateDirectory(), ClientIdentity, certificateValidity); err != nil {
		return err
	}
	if err := c.provisionNodes(ctx, c.nodes, true); err != nil {
		return err
	}
	return c.saveManifest(true)
}
