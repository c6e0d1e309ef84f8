package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// CheckFiles fails if a file that the next Open needs is missing from the directory.
// It may run concurrently with any other method.
func (s *Store) CheckFiles() error {
	if err := s.beginOperation(); err != nil {
		return nil //nolint:nilerr // The operation that failed reports the cause.
	}
	defer s.operations.Done()
	// This store holds the lock of its own directory, so a free one belongs to a copy.
	if lock, err := s.options.FS.LockDirectory(s.options.Directory); err == nil {
		return s.recordFailure(errors.Join(fmt.Errorf("%s %w", s.options.Directory, vfs.ErrDeleted), lock.Close()))
	}
	for _, name := range s.listRequiredFiles() {
		err := s.useFile(name, s.options.FS.Open, func(vfs.File) error { return nil })
		// A snapshot may have made the segment obsolete meanwhile. Other errors, such as EMFILE, prove no loss.
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(s.listRequiredFiles(), name) {
			return s.recordFailure(fmt.Errorf("%s %w", s.getPath(name), vfs.ErrDeleted))
		}
	}
	return nil
}

func (s *Store) listRequiredFiles() (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshotIndex > 0 {
		names = append(names, snapshotName)
	}
	for _, segment := range s.segments {
		names = append(names, formatSegmentName(segment.sequence))
	}
	return names
}
