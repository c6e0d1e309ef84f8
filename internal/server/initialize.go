package server

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional"
)

// Initialize formats the data directory of a founding member. delegation.NewState
// describes previous. A node that is only a gateway has no
// state, so nothing is done for it. If it rejects one store, it formats none.
func Initialize(cfg *config.Config, name string, previous *meridianv1.Directory, hasTokenFloor bool) error {
	node, err := findNode(cfg, name)
	if err != nil {
		return err
	}
	if err := regional.CheckUninitialized(vfs.OS, cfg, node); err != nil {
		return err
	}
	if node.Voter {
		if err := global.Initialize(vfs.OS, cfg, node, previous, hasTokenFloor); err != nil {
			return err
		}
	}
	if err := regional.Initialize(vfs.OS, cfg, node); err != nil {
		return fmt.Errorf("data directory %s may be partly formatted: %w", node.DataDirectory, err)
	}
	return nil
}

// InitializeReplica is Initialize for a regional group that is new to a running
// cluster. A voter on the same node keeps its data, or joins the global group without any.
func InitializeReplica(cfg *config.Config, name string) error {
	node, err := findNode(cfg, name)
	if err != nil {
		return err
	}
	if !node.IsReplica() {
		return fmt.Errorf("node %q is not a replica", name)
	}
	if err := regional.CheckUninitialized(vfs.OS, cfg, node); err != nil {
		return err
	}
	return regional.Initialize(vfs.OS, cfg, node)
}
