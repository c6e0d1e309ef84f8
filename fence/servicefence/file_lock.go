package servicefence

import (
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrStateInUse reports that another Guard, normally that of the previous process, has the lock file.
var ErrStateInUse = errors.New("another guard serves the state")

// fileLock is held until the process exits, so it outlasts every operation.
type fileLock struct {
	path     string
	identity unix.Stat_t
}

func acquireFileLock(path string) (*fileLock, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// The garbage collector would close an os.File during the last operation of a Guard.
	descriptor, err := unix.Open(absolutePath, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, err
	}
	lock := &fileLock{path: absolutePath}
	if err = unix.Fstat(descriptor, &lock.identity); err == nil {
		err = unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("%w; its process must exit first", ErrStateInUse)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return lock, nil
}

// checkIdentity fails if the file was deleted or replaced, because another process can then lock its path.
// A nil lock passes.
func (l *fileLock) checkIdentity() error {
	if l == nil {
		return nil
	}
	var current unix.Stat_t
	if err := unix.Stat(l.path, &current); err != nil {
		return fmt.Errorf("%w: inspect the lock file %s: %w", ErrNotValidated, l.path, err)
	}
	if current.Dev != l.identity.Dev || current.Ino != l.identity.Ino {
		return fmt.Errorf("%w: the lock file %s was replaced, so another process may serve the state", ErrNotValidated, l.path)
	}
	return nil
}
