package grantarchive

import (
	"os"

	"golang.org/x/sys/unix"
)

// punchHole frees the disk blocks of a range, which then reads as zeros.
func punchHole(file *os.File, offset, size int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size))
}
