package storage

import (
	"fmt"
	"io"
)

const (
	spareSuffix = ".spare"
	// maxRecycledSegments bounds the obsolete segments that are kept for reuse.
	// It covers the log between two snapshots of a busy group, which therefore zeroes no segment.
	maxRecycledSegments = 26
	// A zeroed spare is spareGrowthFactor times the size of the active segment,
	// between minSpareSize and SegmentSize, so a new or idle store zeroes little.
	minSpareSize      = 1 << 20
	spareGrowthFactor = 4
)

var zeroBlock [64 << 10]byte

// spareSegment is a file whose blocks have all been written, so that an
// overwrite changes no file system metadata. Its contents are irrelevant.
type spareSegment struct {
	name string
	size int64
}

// NeedsSpareSegment reports whether PrepareSpareSegment has work to do. It does
// not block on the disk, and any goroutine may call it.
func (s *Store) NeedsSpareSegment() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure == nil && s.isActiveHalfFull && len(s.spares) == 0
}

// PrepareSpareSegment zeroes the file for the next segment, if one is needed.
// Append works without it, only slower. After an error the store remains usable.
func (s *Store) PrepareSpareSegment() error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	if !s.NeedsSpareSegment() {
		return nil
	}
	s.mutex.Lock()
	size := min(max(spareGrowthFactor*s.segments[len(s.segments)-1].fileSize, minSpareSize), s.options.SegmentSize)
	s.mutex.Unlock()

	name := s.allocateSpareName()
	err := s.writeBulkFile(name, func(writer io.Writer) (err error) {
		const blockSize = int64(len(zeroBlock))
		for remaining := size; remaining > 0 && err == nil; remaining -= blockSize {
			_, err = writer.Write(zeroBlock[:min(remaining, blockSize)])
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("prepare spare segment of %d bytes: %w", size, err)
	}
	s.addSpare(spareSegment{name, size})
	return nil
}

func (s *Store) allocateSpareName() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSpareNumber++
	return fmt.Sprint(s.lastSpareNumber, spareSuffix)
}

func (s *Store) addSpare(spare spareSegment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spares = append(s.spares, spare)
}

// takeSpare returns the zero value if there is no spare.
func (s *Store) takeSpare() (spare spareSegment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spares) > 0 {
		spare, s.spares, s.isActiveHalfFull = s.spares[0], s.spares[1:], false
	}
	return spare
}

// recycleSegment turns an obsolete segment into a spare, or removes it. Neither
// needs a directory sync: Open never reads a segment before the snapshot's start.
func (s *Store) recycleSegment(segment segmentInfo) error {
	s.mutex.Lock()
	spareCount := len(s.spares)
	s.mutex.Unlock()
	path := s.getPath(formatSegmentName(segment.sequence))
	hasRegularSize := segment.fileSize >= s.options.SegmentSize && segment.fileSize < 2*s.options.SegmentSize
	if spareCount >= maxRecycledSegments || !hasRegularSize {
		return s.options.FS.RemoveAll(path)
	}
	name := s.allocateSpareName()
	if err := s.options.FS.Rename(path, s.getPath(name)); err != nil {
		return err
	}
	s.addSpare(spareSegment{name, segment.fileSize})
	return nil
}
