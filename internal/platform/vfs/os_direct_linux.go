package vfs

import (
	"errors"
	"io"
	"io/fs"

	"golang.org/x/sys/unix"
)

// directFile overwrites blocks with one call: pwritev2 with RWF_DSYNC, on a descriptor with O_DIRECT.
// That is one command on a disk that has forced unit access (FUA) or no volatile cache.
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

// enableDirectWrites selects the file systems whose direct writes are known to honor RWF_DSYNC. Both
// use fs/iomap/direct-io.c. Others, such as FUSE, may leave that flag to a server that ignores it.
func enableDirectWrites(file osFile) File {
	var status unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &status) == nil && (status.Type == unix.EXT4_SUPER_MAGIC || status.Type == unix.XFS_SUPER_MAGIC) {
		return &directFile{osFile: file}
	}
	return file
}

// BlockSize is a whole page, so that a disk with 4 KiB physical sectors need not read one in order to write it.
func (*directFile) BlockSize() int { return MaxBlockSize }

func (f *directFile) WriteBlocks(data []byte, offset int64) error {
	if !f.isUnsupported && len(data) > 0 && f.containsOffset(offset+int64(len(data))-1) { // Guard DIRECT_OVERWRITE_ONLY
		count, err := f.writeDirectly(data, offset)
		switch {
		case err == nil && count == len(data):
			return f.checkLinks()
		case err == nil || errors.Is(err, unix.EINTR): // The buffered write below finishes it, or reports the cause.
		case errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM):
			// The file has no direct I/O or needs a larger alignment, or the kernel or a seccomp filter lacks the call.
			f.isUnsupported = true
		default:
			return &fs.PathError{Op: "pwritev2", Path: f.Name(), Err: err}
		}
	}
	return writeAndSync(f, data, offset)
}

// containsOffset reports whether the file has a byte at offset. Several released kernels complete a direct write
// that extends a file before the new size or extent is durable, despite RWF_DSYNC (journal/direct-log-writes.md).
func (f *directFile) containsOffset(offset int64) bool {
	size, err := unix.Seek(int(f.Fd()), 0, io.SeekEnd) // Unlike fstat, it reads no times.
	return err == nil && offset < size
}

func (f *directFile) writeDirectly(data []byte, offset int64) (int, error) {
	if err := f.setDirect(true); err != nil {
		return 0, err
	}
	return unix.Pwritev2(int(f.Fd()), [][]byte{data}, offset, unix.RWF_DSYNC)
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
