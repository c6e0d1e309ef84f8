package storage

import (
	"fmt"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Append atomically and durably replaces the whole hard state and adds entries,
// which it does not retain. An entry replaces those at or after its index, also
// within one call. Its index must be above the snapshot's and leave no gap.
//
// After an I/O error the outcome is unknown, and every later call fails.
func (s *Store) Append(state HardState, entries []*peerpb.RaftEntry) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()

	s.mutex.Lock()
	snapshotIndex, lastIndex := s.snapshotIndex, s.lastIndex
	s.mutex.Unlock()
	var maxIndex raftlog.Index
	recordSize := recordHeaderSize + payloadPrefixSize
	for _, entry := range entries {
		index := raftlog.Index(entry.Index)
		if index <= snapshotIndex || index > lastIndex+1 {
			return fmt.Errorf("append: entry index %d is outside [%d, %d]", index, snapshotIndex+1, lastIndex+1)
		}
		lastIndex, maxIndex = index, max(maxIndex, index)
		recordSize += entryHeaderSize + len(entry.Data)
	}
	if recordSize > maxRecordSize {
		return fmt.Errorf("append: record of %d bytes exceeds the limit of %d", recordSize, maxRecordSize)
	}

	if err := s.persistRecord(recordSize, func(record []byte) { encodeRecord(record, state, snapshotIndex, entries) }); err != nil {
		return s.recordFailure(fmt.Errorf("append: %w", err))
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hardState, s.lastIndex = state, lastIndex
	s.isActiveHalfFull = s.active.endOffset >= s.active.preallocatedSize/2
	segment := &s.segments[len(s.segments)-1]
	segment.maxIndex = max(segment.maxIndex, maxIndex)
	segment.fileSize = max(segment.fileSize, s.active.endOffset)
	return nil
}

// persistRecord writes and syncs a record of size bytes. Records never span segments: one that
// is larger than its segment grows the file.
func (s *Store) persistRecord(size int, encode func(record []byte)) error {
	if s.active.endOffset+int64(size) > s.active.preallocatedSize {
		if spare := s.takeSpare(); spare.name != "" || s.active.endOffset >= s.options.SegmentSize {
			return s.rotateSegment(spare, size, encode)
		}
	}
	s.active.addRecord(size, encode)
	return s.active.writeBlocks(vfs.File.WriteBlocks)
}

func (s *Store) rotateSegment(spare spareSegment, recordSize int, encode func(record []byte)) error {
	previous := s.active
	s.active.file = nil
	defer previous.file.Close()
	if err := s.startSegment(spare, func() { s.active.addRecord(recordSize, encode) }); err != nil {
		return err
	}
	// The seal, an empty record, lets Open detect that the new segment was deleted.
	// Crash recovery does not depend on it, so it is not worth a sync.
	previous.addRecord(recordHeaderSize, func([]byte) {})
	return previous.writeBlocks(writeWithoutSync)
}

// startSegment durably creates the next segment and makes it active, with the records that
// addRecords adds. spare may be zero. The file gets its name last, so a segment never has a torn header.
func (s *Store) startSegment(spare spareSegment, addRecords func()) error {
	openFile := s.options.FS.Open
	if spare.name == "" {
		openFile, spare.name = s.options.FS.Create, s.allocateSpareName()
	}
	file, err := openFile(s.getPath(spare.name))
	if err != nil {
		return err
	}
	header := segmentHeader{Sequence: s.active.header.Sequence + 1, Salt: s.options.FS.GenerateSalt(), PreviousEnd: s.active.endOffset}
	encoded := encodeHeader(segmentMagic, s.options.Identity, header)
	s.active = activeSegment{file: file, header: header, preallocatedSize: spare.size}
	copy(s.active.extendBlocks(len(encoded)), encoded)
	addRecords()
	// Not WriteBlocks, because a recycled file may have an unsynced seal.
	if err := s.active.writeBlocks(writeWithoutSync); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := s.publishFile(spare.name, formatSegmentName(header.Sequence)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, segmentInfo{sequence: header.Sequence, fileSize: spare.size})
	return nil
}
