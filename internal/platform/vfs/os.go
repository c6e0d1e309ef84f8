package vfs

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. What it creates is accessible only
// to its owner.
var OS FS = osFS{}

type osFS struct{}

// osFile is a File that uses the page cache.
type osFile struct{ *os.File }

func (f osFile) Sync() error {
	if err := f.syncData(); err != nil {
		return err
	}
	return f.checkLinks()
}

func (osFile) BlockSize() int { return 1 }

func (f osFile) WriteBlocks(data []byte, offset int64) error { return writeAndSync(f, data, offset) }

func (f osFile) checkLinks() error {
	if f.isDeleted() {
		return fmt.Errorf("a file in %s %w", filepath.Dir(f.Name()), ErrDeleted)
	}
	return nil
}

func (f osFile) hasNoLinks() bool {
	var status unix.Stat_t
	return unix.Fstat(int(f.Fd()), &status) == nil && status.Nlink == 0
}

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return enableDirectWrites(osFile{file}), nil
}

func (osFS) Create(path string) (File, error)     { return openOSFile(path, os.O_CREATE|os.O_EXCL) }
func (osFS) Open(path string) (File, error)       { return openOSFile(path, 0) }
func (osFS) ReadFile(path string) ([]byte, error) { return os.ReadFile(path) }
func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (osFS) RemoveAll(path string) error          { return os.RemoveAll(path) }

func (o osFS) CreateDirectory(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := o.CreateDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// An existing directory is synced too, because its creator may have been killed
	// before the sync. A parent that is not readable was set up by an administrator.
	if err := o.SyncDirectory(parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

func (osFS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (osFS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (osFS) LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(&fs.PathError{Op: "flock", Path: path, Err: err}, directory.Close())
	}
	return osLock{directory}, nil
}

type osLock struct{ directory *os.File }

// Close unlocks explicitly: a child process between fork and exec shares the
// descriptor, and would otherwise keep the lock.
func (l osLock) Close() error {
	return errors.Join(unix.Flock(int(l.directory.Fd()), unix.LOCK_UN), l.directory.Close())
}

func (osFS) GenerateSalt() uint64 {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never returns an error.
	return binary.LittleEndian.Uint64(salt[:])
}
