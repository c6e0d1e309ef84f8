// Package storage keeps the log, hard state and snapshot of one Raft member on
// disk. docs/design/storage.md specifies the formats and the recovery rules.
//
// The log is a sequence of checksummed records in segment files, and a snapshot replaces
// its prefix atomically. A write returns only after its sync. So a crash can damage only
// the last write, which was never acknowledged and which Open truncates. Any other damage
// is reported as ErrCorrupt.
//
// The package starts no goroutines and reaches the system only through vfs.FS,
// so it is deterministic on vfs.Memory.
package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// DefaultSegmentSize applies if Options.SegmentSize is 0.
const DefaultSegmentSize = 16 << 20

var (
	// ErrCorrupt reports damage that a crash cannot cause. See Quarantine.
	ErrCorrupt = errors.New("storage is corrupt")
	// ErrIdentityMismatch reports intact files that belong to another member.
	ErrIdentityMismatch = errors.New("storage identity mismatch")
	// ErrUnsupportedVersion reports intact files of an unknown format version.
	ErrUnsupportedVersion = errors.New("unsupported storage format version")

	errClosed = fmt.Errorf("store is closed: %w", fs.ErrClosed)
)

// Identity names the owner of a store. Every file records it.
type Identity struct {
	Cluster     string
	Generation  uint32
	Group, Node string
}

// HardState is a member's durable state besides its log and snapshot.
type HardState struct {
	MemberID uint64
	Term     raftlog.Term
	Vote     uint64
	Commit   raftlog.Index
}

// Options configure Open and Quarantine.
type Options struct {
	FS vfs.FS
	// Directory holds only this store. Quarantine renames it.
	Directory string
	Identity  Identity
	// SegmentSize is the size of a full segment in bytes. It may change between runs.
	SegmentSize int64
	// MaxLoadedSize bounds the bytes of the entries that Open returns. 0 is no limit.
	MaxLoadedSize int
}

// Recovered is the durable state that Open found.
type Recovered struct {
	// HardState.Commit is between Snapshot.Index and the last index, inclusive.
	HardState    HardState
	Snapshot     raftlog.Position
	SnapshotData []byte
	// Entries are contiguous from Snapshot.Index+1. One is nil if Options.MaxLoadedSize has left it to ReadUnloadedEntries.
	Entries []*peerpb.RaftEntry
	// Locations is parallel to Entries, or nil without Options.MaxLoadedSize.
	Locations []EntryLocation
}

// Store is an open store. Methods block on the disk unless they say otherwise.
// One Append, one SaveSnapshot and PrepareSpareSegment may run concurrently.
// So may ReadSnapshotChunk and one WriteIncomingChunk. A snapshot may be installed
// concurrently only with PrepareSpareSegment and ReadSnapshotChunk.
type Store struct {
	options       Options
	directoryLock io.Closer
	operations    sync.WaitGroup

	// Only Append and InstallSnapshot use active.
	active activeSegment
	// incomingDigest covers the chunks that WriteIncomingChunk has written.
	incomingDigest dataDigest

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// failure is set once the state on disk is unknown, or the store is closed.
	failure   error
	hardState HardState
	// Invariant: snapshotIndex <= lastIndex, and both are durable.
	snapshotIndex, lastIndex raftlog.Index
	// snapshotDigest is zero until this process has written a snapshot.
	snapshotDigest dataDigest
	// snapshotBlocks is nil unless SaveSnapshot has written the current snapshot.
	snapshotBlocks *blockChecksums
	// segments are those that recovery reads, oldest first. The last is active.
	segments         []segmentInfo
	spares           []spareSegment
	lastSpareNumber  uint64
	isActiveHalfFull bool
}

// beginOperation fails if the store is unusable. Otherwise the caller must call
// s.operations.Done.
func (s *Store) beginOperation() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.operations.Add(1)
	}
	return s.failure
}

// recordFailure makes every later operation fail, and returns err. A retry would
// be unsafe: a sync that follows a failed one can succeed without writing.
func (s *Store) recordFailure(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = fmt.Errorf("store must be reopened after a failure: %w", err)
	}
	return err
}

func (s *Store) getPath(name string) string { return filepath.Join(s.options.Directory, name) }

// publishFile durably renames a file whose contents are already durable.
func (s *Store) publishFile(temporaryName, name string) error {
	if err := s.options.FS.Rename(s.getPath(temporaryName), s.getPath(name)); err != nil {
		return err
	}
	return s.options.FS.SyncDirectory(s.options.Directory)
}

// Close waits for running operations and unlocks the directory. It writes
// nothing, so every Open runs crash recovery. A second call does nothing.
func (s *Store) Close() (err error) {
	s.mutex.Lock()
	wasClosed := errors.Is(s.failure, errClosed)
	s.failure = errClosed
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	s.operations.Wait()
	if s.active.file != nil {
		err = s.active.file.Close()
	}
	return errors.Join(err, s.directoryLock.Close())
}
