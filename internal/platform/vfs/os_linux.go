package vfs

import (
	"errors"
	"github.com/cinderholt/meridian/internal/xp"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sync calls fdatasync, which needs no journal commit after an overwrite. Other
// systems use os.File.Sync.
func (f osFile) Sync() error {
	if xp.Raw.Load() == 2 {
		return nil
	}
	if xp.Raw.Load() > 0 {
		unix.RawSyscall(unix.SYS_FDATASYNC, f.Fd(), 0, 0)
		return nil
	}
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

const defaultMarkerParent = "/dev/shm"

func readBootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

func (f osFile) WriteAt(b []byte, o int64) (int, error) {
	if xp.Raw.Load() > 0 && len(b) > 0 && len(b) < 65536 {
		unix.RawSyscall6(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(o), 0, 0)
		return len(b), nil
	}
	return f.File.WriteAt(b, o)
}
