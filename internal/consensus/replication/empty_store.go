package replication

import (
	"errors"
	"fmt"

	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// CheckUninitialized returns the error with which Initialize would reject directory, and formats nothing.
func CheckUninitialized(fs vfs.FS, directory string, identity storage.Identity) error {
	store, err := openEmptyStore(fs, directory, identity)
	if err != nil {
		return err
	}
	return store.Close()
}

func openEmptyStore(fs vfs.FS, directory string, identity storage.Identity) (*storage.Store, error) {
	store, recovered, err := storage.Open(storage.Options{
		FS: fs, Directory: directory, Identity: identity, SegmentSize: Tuning{}.applyDefaults().SegmentSize,
	})
	if err == nil && recovered.HardState.MemberID != 0 {
		return nil, errors.Join(fmt.Errorf("%s is %w", directory, ErrInitialized), store.Close())
	}
	return store, err
}
