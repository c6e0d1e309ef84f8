package vfs

import "golang.org/x/sys/unix"

// macOS mounts no memory file system. This volume cannot be restored without a reboot.
const defaultMarkerParent = "/private/tmp"

func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func (f osFile) syncData() error { return f.File.Sync() }
