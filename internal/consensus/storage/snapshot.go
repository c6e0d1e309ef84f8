package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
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

func (s *Store) replaceSnapshot(header snapshotHeader, writeData func(io.Writer) error) (size int64, err error) {
	// The cleanup after an earlier failure may have failed too.
	if err := s.options.FS.RemoveAll(s.getPath(temporarySnapshotName)); err != nil {
		return 0, err
	}
	var digest dataDigest
	blocks := &blockChecksums{}
	err = s.writeBulkFile(temporarySnapshotName, func(writer io.Writer) (err error) {
		digest, err = encodeSnapshot(writer, s.options.Identity, header, func(data io.Writer) error { return writeData(io.MultiWriter(data, blocks)) })
		return err
	})
	if err != nil {
		return 0, err
	}
	return digest.size, s.publishSnapshot(temporarySnapshotName, header, digest, blocks)
}

// publishSnapshot makes a durable file the snapshot, and recycles the segments that it covers.
func (s *Store) publishSnapshot(name string, header snapshotHeader, digest dataDigest, blocks *blockChecksums) (err error) {
	if err := s.publishFile(name, snapshotName); err != nil {
		return errors.Join(err, s.options.FS.RemoveAll(s.getPath(name)))
	}

	s.mutex.Lock()
	obsolete := s.segments[:header.StartSequence-s.segments[0].sequence]
	s.snapshotIndex, s.snapshotDigest, s.snapshotBlocks, s.segments = header.Position.Index, digest, blocks, s.segments[len(obsolete):]
	s.mutex.Unlock()
	for _, segment := range obsolete {
		err = errors.Join(err, s.recycleSegment(segment))
	}
	return err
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

func (d *dataDigest) encodeTrailer() []byte {
	return byteOrder.AppendUint32(byteOrder.AppendUint64(nil, uint64(d.size)), d.checksum)
}

func encodeSnapshot(writer io.Writer, identity Identity, header snapshotHeader, writeData func(io.Writer) error) (digest dataDigest, err error) {
	if _, err := writer.Write(encodeHeader(snapshotMagic, identity, header)); err != nil {
		return digest, err
	}
	if err := writeData(io.MultiWriter(writer, &digest)); err != nil {
		return digest, err
	}
	_, err = writer.Write(digest.encodeTrailer())
	return digest, err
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
