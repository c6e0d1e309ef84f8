package vfs

import "github.com/cinderholt/meridian/internal/xp"

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Sync calls fdatasync, which needs no journal commit after an overwrite. Other
// systems use os.File.Sync.
func (f osFile) Sync() error {
	if xp.Block.On() {
		xp.BlockingSync(f.Fd())
		return nil
	}
	if xp.FakeSync {
		t := unix.NsecToTimespec(280000)
		unix.Nanosleep(&t, nil)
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
