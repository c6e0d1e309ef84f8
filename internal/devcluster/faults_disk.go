package devcluster

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// WipeDisk deletes the data of stopped targets. They are not initialized again:
// they start with empty disks, and must recover from their groups.
func (c *Cluster) WipeDisk(targets ...string) error {
	return c.updateDisks(targets, func(node *node) error { return os.RemoveAll(node.DataDirectory) })
}

// EmulateReboot removes the markers of stopped targets, as a reboot of their machines would.
func (c *Cluster) EmulateReboot(targets ...string) error {
	return c.updateDisks(targets, func(node *node) error { return vfs.RemoveMarkers(node.DataDirectory) })
}

// SaveDisk copies the data of each node of a stopped target to
// backupDirectory/NODE, in place of an earlier copy.
func (c *Cluster) SaveDisk(target, backupDirectory string) error {
	return c.updateDisks([]string{target}, func(node *node) error {
		return replaceDirectory(filepath.Join(backupDirectory, node.Name), node.DataDirectory)
	})
}

// RestoreDisk replaces the data of a stopped target with what SaveDisk copied.
func (c *Cluster) RestoreDisk(target, backupDirectory string) error {
	return c.updateDisks([]string{target}, func(node *node) error {
		return replaceDirectory(node.DataDirectory, filepath.Join(backupDirectory, node.Name))
	})
}

func (c *Cluster) updateDisks(targets []string, update func(*node) error) error {
	return c.updateTargets(targets, func(node *node) error {
		if node.process.isAlive() {
			return fmt.Errorf("node %s must be stopped before its disk is accessed", node.Name)
		}
		if !node.hasDisk() {
			return nil
		}
		return update(node)
	})
}

func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
