package devcluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

// AddNodes adds nodes to the configuration, reloads it everywhere and starts
// them with empty disks. The caller then sends the
// AddGroup or AddMember admin requests, as an operator would.
func (c *Cluster) AddNodes(ctx context.Context, specs ...NodeSpec) error {
	var added []*node
	err := c.reconfigure(ctx, func() (err error) {
		if added, err = c.allocateNodes(ctx, specs); err != nil {
			return err
		}
		c.nodes = append(c.nodes, added...)
		return c.provisionNodes(ctx, added, false)
	})
	if err != nil {
		return err
	}
	return c.startNodes(ctx, added)
}

// AddRegion calls AddNodes with the replicas, gateways and voter of a new region.
func (c *Cluster) AddRegion(ctx context.Context, region string) error {
	return c.AddNodes(ctx, c.topology.listRegionNodes(region)...)
}

// SetAdditionalGroups replaces the additional groups of the replicas of group, and reloads the
// configuration. The caller sends the AddGroup or RemoveGroup admin requests.
func (c *Cluster) SetAdditionalGroups(ctx context.Context, group string, additionalGroups ...string) error {
	return c.reconfigure(ctx, func() error {
		for _, node := range c.nodes {
			if node.Group == group {
				node.AdditionalGroups = additionalGroups
			}
		}
		return nil
	})
}

// RemoveNodes stops the targets, removes them from the configuration, reloads
// it, and deletes their disks and certificates. The caller sends the
// RemoveMember or RemoveGroup admin requests first.
func (c *Cluster) RemoveNodes(ctx context.Context, targets ...string) error {
	removed, err := c.resolveTargets(targets...)
	if err != nil {
		return err
	}
	c.stopNodes(removed, syscall.SIGTERM, nodeStopTimeout)
	err = c.reconfigure(ctx, func() error {
		c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool { return slices.Contains(removed, n) })
		return nil
	})
	if err != nil {
		return err
	}
	for _, node := range removed {
		err = errors.Join(err, os.RemoveAll(node.DataDirectory),
			os.Remove(pki.GetCertificatePath(c.CertificateDirectory(), node.Name)),
			os.Remove(pki.GetKeyPath(c.CertificateDirectory(), node.Name)))
	}
	return err
}

// ReloadConfig calls Options.EditConfig again, rewrites the configuration files
// and sends SIGHUP to every node. It does not wait for the nodes to reload.
func (c *Cluster) ReloadConfig(ctx context.Context) error {
	return c.reconfigure(ctx, func() error { return nil })
}

// reconfigure calls changeNodes with c.mutex held, and publishes the result. On
// an error it restores the previous nodes and files.
func (c *Cluster) reconfigure(ctx context.Context, changeNodes func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return errStopped
	}
	previous := slices.Clone(c.nodes)
	err := changeNodes()
	if err == nil {
		err = c.writeConfigs(ctx)
	}
	if err == nil {
		err = c.saveManifest(true)
	}
	if err != nil {
		c.nodes = previous
		return errors.Join(err, c.writeConfigs(ctx))
	}
	for _, node := range c.nodes {
		node.process.sendSignal(syscall.SIGHUP)
	}
	return nil
}
