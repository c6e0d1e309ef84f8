package vfs

import (
	"time"

	"golang.org/x/sys/unix"
)

// macOS mounts no memory file system. This volume cannot be restored without a reboot.
const defaultMarkerParent = "/private/tmp"

func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func readClockOffset() (time.Duration, error) { return 0, nil }

func (f osFile) syncData() error { return f.File.Sync() }

func (f osFile) isDeleted() bool { return f.hasNoLinks() }

// enableDirectWrites does nothing, because only F_FULLFSYNC flushes the disk's cache on macOS.
func enableDirectWrites(file osFile) File { return file }
