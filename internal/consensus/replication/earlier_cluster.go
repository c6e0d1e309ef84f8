package replication

import (
	"errors"
	"fmt"

	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// CheckNoEarlierCluster fails if directory has a store, or its token marker shows that an erased one has served.
func CheckNoEarlierCluster(fs vfs.FS, directory string, identity storage.Identity) error {
	if err := CheckUninitialized(fs, directory, identity); err != nil {
		return err
	}
	owner, name := nameTokenMarker(identity)
	memory, err := fs.OpenMarker(directory, owner, formatMarkerIdentity(name))
	if err != nil {
		return nil //nolint:nilerr // A server of this user cannot have kept a marker there either.
	}
	if marker := new(peerpb.Marker); marker.UnmarshalVT(memory.Load()) == nil && marker.TokenLimit != 0 {
		err = fmt.Errorf("an erased store at %s has served cluster %q since this machine booted", directory, identity.Cluster)
	}
	return errors.Join(err, memory.Close())
}
