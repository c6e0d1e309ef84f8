package vfs

import (
	"errors"
	"io/fs"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directFile writes blocks on a descriptor with O_DIRECT, and then syncs. RWF_DSYNC would save that call, but some
// kernels and file systems ignore it (journal/bugs/direct-writes-without-a-sync.md).
//
// Everything else uses the page cache. The kernel writes and drops the cached pages of a range before it
// writes that range directly, and no two calls are concurrent.
type directFile struct {
	osFile
	// isDirect is the descriptor's O_DIRECT flag.
	isDirect bool
	// isUnsupported is set once the kernel has rejected a direct write.
	isUnsupported bool
}

// enableDirectWrites selects the file systems whose direct writes are fast. Durability does not depend on
// that choice, because 9p can report the type of its server's file system.
func enableDirectWrites(file osFile) File {
	if bits.UintSize < 64 {
		return file // writeDirectly passes its offset in one register.
	}
	var status unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &status) == nil && (status.Type == unix.EXT4_SUPER_MAGIC || status.Type == unix.XFS_SUPER_MAGIC) {
		return &directFile{osFile: file}
	}
	return file
}

// BlockSize is a whole page, so that a disk with 4 KiB physical sectors need not read one in order to write it.
func (*directFile) BlockSize() int { return MaxBlockSize }

func (f *directFile) WriteBlocks(data []byte, offset int64) error {
	if !f.isUnsupported && len(data) > 0 {
		count, err := f.writeDirectly(data, offset)
		switch {
		case err == nil && count == len(data):
			return f.Sync()
		case err == nil || errors.Is(err, unix.EINTR): // The buffered write below finishes it, or reports the cause.
		case errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported):
			// The file has no direct I/O, or needs a larger alignment.
			f.isUnsupported = true
		default:
			return &fs.PathError{Op: "pwrite", Path: f.Name(), Err: err}
		}
	}
	return writeAndSync(f, data, offset)
}

func (f *directFile) writeDirectly(data []byte, offset int64) (int, error) {
	if err := f.setDirect(true); err != nil {
		return 0, err
	}
	count, err := callDisk(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset))
	return int(count), err
}

func (f *directFile) setDirect(isDirect bool) error {
	if f.isDirect == isDirect {
		return nil
	}
	flags := 0 // The descriptor has no other flag that F_SETFL changes.
	if isDirect {
		flags = unix.O_DIRECT
	}
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags); err != nil {
		return &fs.PathError{Op: "fcntl", Path: f.Name(), Err: err}
	}
	f.isDirect = isDirect
	return nil
}

func (f *directFile) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.setDirect(false); err != nil {
		return 0, err
	}
	return f.osFile.ReadAt(data, offset)
}

func (f *directFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.setDirect(false); err != nil {
		return 0, err
	}
	return f.osFile.WriteAt(data, offset)
}
