package storage

// A snapshot passes from one store's file to another's in chunks, so that neither
// member holds its encoding in memory.

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const incomingSnapshotName = "snapshot.incoming"

// NewWholeChunk returns data as the only chunk of a snapshot.
func NewWholeChunk(data []byte) *peerpb.SnapshotChunk {
	return &peerpb.SnapshotChunk{TotalSize: int64(len(data)), Checksum: crc32.Checksum(data, castagnoli), Data: data}
}

// DescribeSnapshot returns the request for the first chunk of the snapshot that was
// last saved. It does not block.
func (s *Store) DescribeSnapshot() *peerpb.SnapshotChunk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &peerpb.SnapshotChunk{TotalSize: s.snapshotDigest.size, Checksum: s.snapshotDigest.checksum}
}

// getSnapshotDataOffset relies on the fixed size of snapshotHeader.
func (s *Store) getSnapshotDataOffset() int64 {
	return int64(len(encodeHeader(snapshotMagic, s.options.Identity, snapshotHeader{})))
}

func (s *Store) useFile(name string, open func(path string) (vfs.File, error), use func(vfs.File) error) error {
	file, err := open(s.getPath(name))
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// ReadSnapshotChunk returns up to maxSize bytes at the offset of request. It returns
// nil if the snapshot that request identifies has been replaced, or has no such offset,
// and ErrCorrupt if those bytes differ from what SaveSnapshot wrote.
func (s *Store) ReadSnapshotChunk(request *peerpb.SnapshotChunk, maxSize int) (chunk *peerpb.SnapshotChunk, err error) {
	if err := s.beginOperation(); err != nil {
		return nil, err
	}
	defer s.operations.Done()
	s.mutex.Lock()
	expected, blocks := s.snapshotDigest, s.snapshotBlocks
	s.mutex.Unlock()
	if blocks == nil || expected != (dataDigest{request.TotalSize, request.Checksum}) || request.Offset < 0 || request.Offset >= request.TotalSize {
		return nil, nil
	}
	err = s.useFile(snapshotName, s.options.FS.Open, func(file vfs.File) error {
		// A concurrent save may have replaced the file since.
		trailer := make([]byte, snapshotTrailerSize)
		if _, err := file.ReadAt(trailer, s.getSnapshotDataOffset()+request.TotalSize); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if !bytes.Equal(trailer, expected.encodeTrailer()) {
			return nil
		}
		section := io.NewSectionReader(file, s.getSnapshotDataOffset(), request.TotalSize)
		data, err := blocks.readVerified(section, request.Offset, min(request.Offset+int64(maxSize), request.TotalSize))
		if err == nil {
			chunk = request.CloneVT()
			chunk.Data = data
		}
		return err
	})
	return chunk, err
}

// WriteIncomingChunk adds the next chunk to the incoming snapshot. A chunk at
// offset 0 starts a new one. The last chunk fails with ErrCorrupt unless the checksum matches.
func (s *Store) WriteIncomingChunk(chunk *peerpb.SnapshotChunk) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	open, digest := s.options.FS.Open, &s.incomingDigest
	if chunk.Offset == 0 {
		if err := s.options.FS.RemoveAll(s.getPath(incomingSnapshotName)); err != nil {
			return err
		}
		open, *digest = s.options.FS.Create, dataDigest{}
	}
	err := s.useFile(incomingSnapshotName, open, func(file vfs.File) error {
		_, err := io.MultiWriter(&syncingWriter{file, s.getSnapshotDataOffset() + digest.size}, digest).Write(chunk.Data)
		if err == nil {
			// A sync through a later descriptor need not report this one's write errors.
			err = file.Sync()
		}
		return err
	})
	if expected := (dataDigest{chunk.TotalSize, chunk.Checksum}); err == nil && digest.size >= expected.size && *digest != expected {
		return fmt.Errorf("%w: the received snapshot has %d bytes with checksum %08x, expected %d with %08x",
			ErrCorrupt, digest.size, digest.checksum, expected.size, expected.checksum)
	}
	return err
}

// InstallIncomingSnapshot atomically and durably replaces the snapshot, the whole log
// and the hard state. WriteIncomingChunk must have accepted the last chunk. After an
// error the outcome is unknown, and every later call fails.
func (s *Store) InstallIncomingSnapshot(state HardState, position raftlog.Position) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()

	// Recovery will start at the current end of the log, so the rename of the
	// snapshot also discards every record.
	header := snapshotHeader{position, state, s.active.header.Sequence, s.active.endOffset}
	err := s.useFile(incomingSnapshotName, s.options.FS.Open, func(file vfs.File) error {
		if _, err := file.WriteAt(encodeHeader(snapshotMagic, s.options.Identity, header), 0); err != nil {
			return err
		}
		if _, err := file.WriteAt(s.incomingDigest.encodeTrailer(), s.getSnapshotDataOffset()+s.incomingDigest.size); err != nil {
			return err
		}
		return file.Sync()
	})
	if err == nil {
		err = s.publishSnapshot(incomingSnapshotName, header, s.incomingDigest, nil)
	}
	if err != nil {
		return s.recordFailure(fmt.Errorf("install snapshot at index %d: %w", position.Index, err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hardState, s.lastIndex = state, position.Index
	s.segments[0].startOffset, s.segments[0].maxIndex = header.StartOffset, 0
	return nil
}

// InstallSnapshot is InstallIncomingSnapshot for data that is in memory.
func (s *Store) InstallSnapshot(state HardState, position raftlog.Position, data []byte) error {
	if err := s.WriteIncomingChunk(NewWholeChunk(data)); err != nil {
		return s.recordFailure(err)
	}
	return s.InstallIncomingSnapshot(state, position)
}
