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
	for _, name := range s.listRequiredFiles() {
		err := s.useFile(name, s.options.FS.Open, func(vfs.File) error { return nil })
		// A snapshot may have made the segment obsolete meanwhile. Other errors, such as EMFILE, prove no loss.
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(s.listRequiredFiles(), name) {
			return s.recordFailure(fmt.Errorf("%s was deleted or moved while the store was open", s.getPath(name)))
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
