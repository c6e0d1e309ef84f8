package access

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// checkGrowable allocates the space of one more line in the file at path, and leaves its size as it is.
func checkGrowable(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, info.Size(), auditLineOverhead)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.ENODEV) || errors.Is(err, unix.ESPIPE) || errors.Is(err, unix.EINTR) {
		return nil
	}
	return os.NewSyscallError("fallocate "+path, err)
}
