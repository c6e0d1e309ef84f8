package regional

import (
	"bytes"
	"errors"
	"path/filepath"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// GetStoreDirectory returns the directory of node's replica of group.
func GetStoreDirectory(node *config.Node, group string) string {
	if group == node.Group {
		return filepath.Join(node.DataDirectory, "regional")
	}
	return filepath.Join(node.DataDirectory, group+"-regional")
}

// Initialize makes node a founding member of each of its groups that has no store yet.
// It fails if all of them have one.
func Initialize(fs vfs.FS, cfg *config.Config, node *config.Node) error {
	var refusals []error
	for _, group := range node.ListGroups() {
		if err := createStore(fs, cfg, node, group, cfg.ListReplicas(group)); errors.Is(err, replication.ErrInitialized) {
			refusals = append(refusals, err)
		} else if err != nil {
			return err
		}
	}
	if len(refusals) < len(node.ListGroups()) {
		return nil
	}
	return errors.Join(refusals...)
}

func createStore(fs vfs.FS, cfg *config.Config, node *config.Node, group string, founders []string) error {
	var state bytes.Buffer
	if err := lockstate.New().CaptureSnapshot()(&state); err != nil {
		return err
	}
	identity := storage.Identity{Cluster: cfg.Cluster, Generation: cfg.Generation, Group: group, Node: node.Name}
	return replication.Initialize(fs, GetStoreDirectory(node, group), identity, founders, state.Bytes())
}
