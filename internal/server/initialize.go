package server

import (
	"errors"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/global"
	"github.com/cinderholt/meridian/internal/regional"
	"github.com/cinderholt/meridian/internal/vfs"
)

// Initialize formats the data directory of a founding member. delegation.NewState
// describes previous. A node that is only a gateway has no
// state, so nothing is done for it.
func Initialize(cfg *config.Config, name string, previous *meridianv1.Directory) error {
	node, err := findNode(cfg, name)
	if err != nil {
		return err
	}
	if node.Voter {
		err = global.Initialize(vfs.OS, cfg, node, previous)
	}
	if node.Group != "" {
		err = errors.Join(err, regional.Initialize(vfs.OS, cfg, node))
	}
	return err
}
