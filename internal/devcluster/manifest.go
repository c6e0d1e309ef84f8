package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

const manifestVersion = 1

// manifest is what a data directory records about its cluster.
type manifest struct {
	Version  int        `json:"version"`
	Topology topology   `json:"topology"`
	Nodes    []NodeSpec `json:"nodes"`
	// Initialized is saved after the last disk is formatted and before the first
	// server starts. Until then no disk holds a promise, so all may be formatted
	// again. Afterwards none may be, even an empty one: its node may have voted.
	Initialized bool `json:"initialized"`
}

// loadManifest returns the manifest in paths, or a new one if there is none.
func loadManifest(paths layout, options Options) (manifest, error) {
	data, err := os.ReadFile(paths.manifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return newManifest(paths, options)
	}
	if err != nil {
		return manifest{}, err
	}
	var loaded manifest
	if err := json.Unmarshal(data, &loaded); err != nil {
		return manifest{}, fmt.Errorf("parse %s: %w", paths.manifestPath(), err)
	}
	if loaded.Version != manifestVersion {
		return manifest{}, fmt.Errorf("%s: version (%d) must be %d", paths.manifestPath(), loaded.Version, manifestVersion)
	}
	if requested := loaded.Topology.applyOptions(options); !reflect.DeepEqual(requested, loaded.Topology) {
		return manifest{}, fmt.Errorf("the cluster in %s has %s, and cannot restart with %s: use another --data-dir", paths, loaded.Topology, requested)
	}
	return loaded, nil
}

func newManifest(paths layout, options Options) (manifest, error) {
	// Initialization deletes these directories, so they must not be the user's.
	for _, directory := range []string{paths.nodesDirectory(), paths.certificateDirectory()} {
		if _, err := os.Lstat(directory); err == nil {
			return manifest{}, fmt.Errorf("%s exists, but %s does not: use an empty --data-dir", directory, paths.manifestPath())
		}
	}
	requested := topology{Regions: ListDefaultRegions(), ReplicaCount: 3, GroupsPerRegion: 1}.applyOptions(options)
	if err := requested.validate(); err != nil {
		return manifest{}, err
	}
	return manifest{Version: manifestVersion, Topology: requested, Nodes: requested.listNodes()}, nil
}

// saveManifest records the current nodes. The caller holds c.mutex.
func (c *Cluster) saveManifest(initialized bool) error {
	current := manifest{Version: manifestVersion, Topology: c.topology, Initialized: initialized}
	for _, node := range c.nodes {
		current.Nodes = append(current.Nodes, node.NodeSpec)
	}
	data, err := json.MarshalIndent(current, "", "  ")
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(c.paths.manifestPath(), data)
}
