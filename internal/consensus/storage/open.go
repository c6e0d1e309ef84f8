package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
)

const (
	firstSequence    = 1
	quarantineSuffix = ".corrupt"
)

// Open locks the directory and recovers its contents. A missing or empty
// directory gives an empty store and a zero Recovered. What Open returns is
// durable, even if the previous process was killed before a sync.
func Open(options Options) (*Store, Recovered, error) {
	if options.SegmentSize < 0 {
		return nil, Recovered{}, fmt.Errorf("SegmentSize (%d) must not be negative", options.SegmentSize)
	}
	options.SegmentSize = cmp.Or(options.SegmentSize, DefaultSegmentSize)
	if err := options.FS.CreateDirectory(options.Directory); err != nil {
		return nil, Recovered{}, err
	}
	lock, err := options.FS.LockDirectory(options.Directory)
	if err != nil {
		return nil, Recovered{}, err
	}
	store := &Store{options: options, directoryLock: lock, isActiveHalfFull: true}
	var recovered Recovered
	if err := store.recoverState(&recovered); err != nil {
		if errors.Is(err, ErrCorrupt) {
			err = cmp.Or(store.findForeignSegment(), err)
		}
		return nil, Recovered{}, errors.Join(fmt.Errorf("open store %s: %w", options.Directory, err), store.Close())
	}
	store.snapshotIndex, store.lastIndex = recovered.Snapshot.Index, recovered.getLastIndex()
	recovered.HardState.Commit = min(max(recovered.HardState.Commit, store.snapshotIndex), store.lastIndex)
	store.hardState = recovered.HardState
	return store, recovered, nil
}

// recoverState changes no file until all have been validated.
func (s *Store) recoverState(recovered *Recovered) error {
	snapshot, hasSnapshot, err := s.loadSnapshot(recovered)
	if err != nil {
		return err
	}
	lastSequence, obsoleteNames, err := s.classifyFiles(snapshot.StartSequence)
	if err != nil {
		return err
	}
	if !hasSnapshot && lastSequence == 0 {
		if err := s.removeObsoleteFiles(obsoleteNames); err != nil {
			return err
		}
		return s.startSegment(spareSegment{}, func() {})
	}
	last, segments, err := s.replayLog(recovered, snapshot, max(lastSequence, snapshot.StartSequence), s.options.MaxLoadedSize)
	if s.segments = segments; err != nil {
		return err
	}
	if err := s.removeObsoleteFiles(obsoleteNames); err != nil {
		return err
	}
	return s.resumeSegment(last)
}

// loadSnapshot replaces recovered with the snapshot, if there is one.
func (s *Store) loadSnapshot(recovered *Recovered) (snapshot snapshotHeader, hasSnapshot bool, err error) {
	snapshot, data, err := s.readSnapshot()
	if errors.Is(err, fs.ErrNotExist) {
		snapshot.StartSequence = firstSequence
	} else if err != nil {
		return snapshot, false, fmt.Errorf("%s: %w", snapshotName, err)
	}
	*recovered = Recovered{HardState: snapshot.HardState, Snapshot: snapshot.Position, SnapshotData: data}
	return snapshot, err == nil, nil
}

// ReadLog returns the snapshot and the entries after it, as Open would without MaxLoadedSize. No Append may run
// meanwhile, and no snapshot may be saved or installed.
func (s *Store) ReadLog() (recovered Recovered, err error) {
	if err := s.beginOperation(); err != nil {
		return recovered, err
	}
	defer s.operations.Done()
	snapshot, _, err := s.loadSnapshot(&recovered)
	if err != nil {
		return recovered, err
	}
	_, _, err = s.replayLog(&recovered, snapshot, s.active.header.Sequence, 0)
	return recovered, err
}

// findForeignSegment fails if an intact segment header has another identity or version. Such a store must not be moved aside.
func (s *Store) findForeignSegment() error {
	names, err := s.options.FS.ListDirectory(s.options.Directory)
	for _, name := range names {
		if _, isSegment := parseSegmentName(name); !isSegment {
			continue
		}
		file, _ := s.options.FS.ReadFile(s.getPath(name)) // An unreadable file counts as corrupt.
		if _, _, err := decodeHeader[segmentHeader](file, segmentMagic, s.options.Identity); err != nil && !errors.Is(err, ErrCorrupt) {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return err
}

// classifyFiles returns the highest sequence from startSequence on, or 0, and
// the files that recovery does not need. It ignores unknown names.
func (s *Store) classifyFiles(startSequence uint64) (lastSequence uint64, obsoleteNames []string, err error) {
	names, err := s.options.FS.ListDirectory(s.options.Directory)
	for _, name := range names {
		switch sequence, isSegment := parseSegmentName(name); {
		case isSegment && sequence >= startSequence:
			lastSequence = sequence
		case isSegment || name == temporarySnapshotName || name == incomingSnapshotName || strings.HasSuffix(name, spareSuffix):
			obsoleteNames = append(obsoleteNames, name)
		}
	}
	return lastSequence, obsoleteNames, err
}

// replayLog applies the segments that follow snapshot, and returns the last and a list of all.
func (s *Store) replayLog(
	recovered *Recovered, snapshot snapshotHeader, lastSequence uint64, maxLoadedSize int,
) (last replayedSegment, segments []segmentInfo, err error) {
	startOffset := snapshot.StartOffset
	for sequence := snapshot.StartSequence; sequence <= lastSequence || last.isSealed; sequence++ {
		name := formatSegmentName(sequence)
		file, err := s.options.FS.ReadFile(s.getPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			return last, nil, fmt.Errorf("%w: segment %s is missing", ErrCorrupt, name)
		} else if err != nil {
			return last, nil, err
		}
		segment, err := recovered.replaySegment(file, s.options.Identity, startOffset)
		switch {
		case err != nil:
			return last, nil, fmt.Errorf("%s: %w", name, err)
		case segment.header.Sequence != sequence:
			return last, nil, fmt.Errorf("%w: %s has sequence %d, expected %d", ErrCorrupt, name, segment.header.Sequence, sequence)
		case sequence != snapshot.StartSequence && segment.header.PreviousEnd != last.endOffset:
			return last, nil, fmt.Errorf("%w: the valid records of %s end at offset %d, expected %d",
				ErrCorrupt, formatSegmentName(sequence-1), last.endOffset, segment.header.PreviousEnd)
		}
		segments = append(segments, segmentInfo{sequence, startOffset, int64(len(file)), segment.maxIndex})
		if last, startOffset = segment, 0; maxLoadedSize > 0 {
			recovered.unloadEntries(maxLoadedSize)
		}
	}
	if maxLoadedSize == 0 {
		recovered.Locations = nil
	}
	return last, segments, nil
}

// removeObsoleteFiles first makes the directory durable: the rename of the
// snapshot or of the last segment may be only in the page cache.
func (s *Store) removeObsoleteFiles(names []string) error {
	if err := s.options.FS.SyncDirectory(s.options.Directory); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.options.FS.RemoveAll(s.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// resumeSegment makes the last segment durable and active.
func (s *Store) resumeSegment(last replayedSegment) error {
	file, err := s.options.FS.Open(s.getPath(formatSegmentName(last.header.Sequence)))
	if err != nil {
		return err
	}
	blockOffset := last.endOffset - last.endOffset%int64(file.BlockSize())
	s.active = activeSegment{file: file, header: last.header, endOffset: blockOffset}
	copy(s.active.extendBlocks(int(last.endOffset-blockOffset)), last.contents[blockOffset:]) // Guard LOAD_PARTIAL_BLOCK
	s.segments[len(s.segments)-1].fileSize = last.endOffset
	// Without truncation, a second torn write could complete the first one.
	if err := file.Truncate(last.endOffset); err != nil {
		return err
	}
	// If the last record's sync failed, Linux has marked its pages clean, and only
	// writing them again makes the next sync store them.
	if _, err := file.WriteAt(last.lastRecord, last.endOffset-int64(len(last.lastRecord))); err != nil {
		return err
	}
	return file.Sync()
}

// Quarantine atomically renames the directory of a store that is not open to
// Directory + ".corrupt", after removing any earlier such copy. The next Open
// gives an empty store.
func Quarantine(options Options) error {
	directory := filepath.Clean(options.Directory)
	lock, err := options.FS.LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := options.FS.RemoveAll(directory + quarantineSuffix); err != nil {
		return err
	}
	if err := options.FS.Rename(directory, directory+quarantineSuffix); err != nil {
		return err
	}
	return options.FS.SyncDirectory(filepath.Dir(directory))
}
