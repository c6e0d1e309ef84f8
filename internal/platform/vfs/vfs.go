// Package vfs is the file system interface of the storage layer. OS is the real
// file system. Memory is a deterministic one that simulates power loss,
// corruption and I/O errors.
package vfs

import (
	"errors"
	"io"
	"time"
	"unsafe"
)

// ErrLocked reports a directory that is already locked.
var ErrLocked = errors.New("directory is locked by another process")

// ErrDeleted reports a file that a restart would not find.
var ErrDeleted = errors.New("was deleted or moved while in use")

// FS is a file system. Its methods are safe for concurrent use. A missing path
// gives an error that matches fs.ErrNotExist.
//
// Create, Rename and RemoveAll are durable only after SyncDirectory on the
// parent. Until then a power loss may keep any subset of them.
type FS interface {
	// Create creates an empty file. It fails if path exists.
	Create(path string) (File, error)
	// Open opens an existing file.
	Open(path string) (File, error)
	// ReadFile returns a copy of a file's contents.
	ReadFile(path string) ([]byte, error)
	// Rename atomically renames a file or directory within its parent directory.
	// It replaces a file at newPath.
	Rename(oldPath, newPath string) error
	// RemoveAll removes a file or a directory tree. A missing path is not an error.
	RemoveAll(path string) error
	// CreateDirectory durably creates a directory and its parents, if missing.
	CreateDirectory(path string) error
	// ListDirectory returns the sorted names in a directory.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes the names in a directory durable.
	SyncDirectory(path string) error
	// LockDirectory takes an exclusive lock, which lasts until it is closed or the
	// process exits. It fails with ErrLocked instead of blocking.
	LockDirectory(path string) (io.Closer, error)
	// OpenMarker returns the marker for directory and identity, and removes the obsolete markers of owner.
	// The caller must hold the directory's lock.
	OpenMarker(directory, owner, identity string) (Marker, error)
	// CreateStartMarker leaves a marker for directory and identity that lasts until ConsumeStartMarker, or until a reboot.
	CreateStartMarker(directory, identity string) error
	// ConsumeStartMarker removes that marker, and reports whether it existed.
	ConsumeStartMarker(directory, identity string) bool
	// ListHardwareIDs returns identifiers of the machine that no image of a disk contains.
	// It returns none if they are unknown.
	ListHardwareIDs() []string
	// ListUniqueHardwareIDs returns those of ListHardwareIDs that no other machine can have, the most stable first.
	// Recovery without an operator relies on them, so an ID whose uniqueness is in doubt is omitted.
	ListUniqueHardwareIDs() []string
	// GenerateSalt returns 64 random bits. It is part of FS so that file contents
	// are unpredictable on a real disk and reproducible on a simulated one.
	GenerateSalt() uint64
}

// File is a file that is open for reading and writing. It is not safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Truncate sets the size of the file.
	Truncate(size int64) error
	// Sync makes the contents and the size durable. After a failure, earlier writes
	// may be readable although no later Sync will make them durable. On OS it fails if the file was deleted.
	Sync() error
	// BlockSize returns the alignment that WriteBlocks requires: a power of two up to MaxBlockSize.
	BlockSize() int
	// WriteBlocks is WriteAt and Sync for a file that has no unsynced change and no hole, past the page cache
	// where that is possible. offset and the length and address of data must be multiples of BlockSize.
	// After a power loss during the call, each byte has its old or its new value.
	WriteBlocks(data []byte, offset int64) error
}

// MaxBlockSize is the largest result of File.BlockSize.
const MaxBlockSize = 4096

// AllocateBlocks returns an empty buffer whose address suits File.WriteBlocks, with at least that capacity.
func AllocateBlocks(capacity int) []byte {
	buffer := make([]byte, capacity+MaxBlockSize) // The collector does not move it.
	return buffer[-getAddress(buffer)%MaxBlockSize:][:0]
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// writeAndSync implements WriteBlocks through the page cache.
func writeAndSync(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// MaxMarkerSize is the capacity of a Marker in bytes.
const MaxMarkerSize = 8<<10 - 3

// Marker is a small value in memory that outlives the process. It is lost in a
// reboot, and is in no image of a disk. It is not safe for concurrent use.
type Marker interface {
	io.Closer
	// Load returns a copy of the value, which is empty at first.
	Load() []byte
	// Store atomically replaces the value, and never blocks. If data exceeds
	// MaxMarkerSize, the value may become empty.
	Store(data []byte)
	// ClockOffset returns how far this process's monotonic clock is ahead of the machine's. Processes
	// in different time namespaces share markers, so an instant in one must be on the machine's clock.
	ClockOffset() time.Duration
}
