package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cinderholt/meridian/internal/protocol/raftlog"
)

const (
	snapshotName          = "snapshot"
	temporarySnapshotName = "snapshot.tmp"
	// snapshotTrailerSize covers the length and the checksum of the data.
	snapshotTrailerSize = 8 + checksumSize
)

// SaveSnapshot durably replaces the snapshot with what writeData writes, recycles
// the segments that it covers, and returns the size of the data. The entry at
// position must be committed and already durable in the log. After an error the
// store remains usable, with either snapshot.
func (s *Store) SaveSnapshot(position raftlog.Position, writeData func(io.Writer) error) (size int64, err error) {
	if err := s.beginOperation(); err != nil {
		return 0, err
	}
	defer s.operations.Done()

	s.mutex.Lock()
	retained := s.segments
	for len(retained) > 1 && retained[0].maxIndex <= position.Index {
		retained = retained[1:]
	}
	header := snapshotHeader{position, s.hardState, retained[0].sequence, retained[0].startOffset}
	snapshotIndex, lastIndex := s.snapshotIndex, s.lastIndex
	s.mutex.Unlock()
	if position.Index < snapshotIndex || position.Index > lastIndex {
		return 0, fmt.Errorf("save snapshot: index %d is outside the durable log [%d, %d]", position.Index, snapshotIndex, lastIndex)
	}
	if size, err = s.replaceSnapshot(header, writeData); err != nil {
		return 0, fmt.Errorf("save snapshot at index %d: %w", position.Index, err)
	}
	return size, nil
}

// InstallSnapshot atomically and durably replaces the snapshot, the whole log and
// the hard state. After an error the outcome is unknown, and every later call fails.
func (s *Store) InstallSnapshot(state HardState, position raftlog.Position, data []byte) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()

	// Recovery will start at the current end of the log, so the rename of the
	// snapshot also discards every record.
	header := snapshotHeader{position, state, s.active.header.Sequence, s.active.endOffset}
	_, err := s.replaceSnapshot(header, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
	if err != nil {
		return s.recordFailure(fmt.Errorf("install snapshot at index %d: %w", position.Index, err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hardState, s.lastIndex = state, position.Index
	s.segments[0].startOffset, s.segments[0].maxIndex = header.StartOffset, 0
	return nil
}

func (s *Store) replaceSnapshot(header snapshotHeader, writeData func(io.Writer) error) (size int64, err error) {
	// The cleanup after an earlier failure may have failed too.
	if err := s.options.FS.RemoveAll(s.getPath(temporarySnapshotName)); err != nil {
		return 0, err
	}
	err = s.writeBulkFile(temporarySnapshotName, func(writer io.Writer) (err error) {
		size, err = encodeSnapshot(writer, s.options.Identity, header, writeData)
		return err
	})
	if err != nil {
		return 0, err
	}
	if err := s.publishFile(temporarySnapshotName, snapshotName); err != nil {
		return 0, errors.Join(err, s.options.FS.RemoveAll(s.getPath(temporarySnapshotName)))
	}

	s.mutex.Lock()
	obsolete := s.segments[:header.StartSequence-s.segments[0].sequence]
	s.snapshotIndex, s.segments = header.Position.Index, s.segments[len(obsolete):]
	s.mutex.Unlock()
	for _, segment := range obsolete {
		err = errors.Join(err, s.recycleSegment(segment))
	}
	return size, err
}

// dataDigest accumulates the snapshot trailer.
type dataDigest struct {
	size     int64
	checksum uint32
}

func (d *dataDigest) Write(data []byte) (int, error) {
	d.size += int64(len(data))
	d.checksum = crc32.Update(d.checksum, castagnoli, data)
	return len(data), nil
}

func encodeSnapshot(writer io.Writer, identity Identity, header snapshotHeader, writeData func(io.Writer) error) (size int64, err error) {
	if _, err := writer.Write(encodeHeader(snapshotMagic, identity, header)); err != nil {
		return 0, err
	}
	var digest dataDigest
	if err := writeData(io.MultiWriter(writer, &digest)); err != nil {
		return 0, err
	}
	_, err = writer.Write(byteOrder.AppendUint32(byteOrder.AppendUint64(nil, uint64(digest.size)), digest.checksum))
	return digest.size, err
}

func (s *Store) readSnapshot() (snapshotHeader, []byte, error) {
	file, err := s.options.FS.ReadFile(s.getPath(snapshotName))
	if err != nil {
		return snapshotHeader{}, nil, err
	}
	return decodeSnapshot(file, s.options.Identity)
}

// decodeSnapshot returns the header and the data, which aliases file.
func decodeSnapshot(file []byte, identity Identity) (snapshotHeader, []byte, error) {
	header, headerSize, err := decodeHeader[snapshotHeader](file, snapshotMagic, identity)
	if err != nil {
		return header, nil, err
	}
	dataEnd := int64(len(file) - snapshotTrailerSize)
	if dataEnd < headerSize {
		return header, nil, fmt.Errorf("%w: file of %d bytes has no trailer", ErrCorrupt, len(file))
	}
	data, trailer := file[headerSize:dataEnd], file[dataEnd:]
	if byteOrder.Uint64(trailer) != uint64(len(data)) || byteOrder.Uint32(trailer[8:]) != crc32.Checksum(data, castagnoli) {
		return header, nil, fmt.Errorf("%w: length or checksum mismatch in %d bytes of data", ErrCorrupt, len(data))
	}
	return header, data, nil
}
