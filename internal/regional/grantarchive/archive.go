// Package grantarchive stores a replica's histories of grants in one bbolt file (docs/design/grant-history.md).
package grantarchive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// Archive implements grantlog.Archive. It creates its file with the first write, and deletes a corrupt
// one, because other replicas have the same records.
type Archive struct {
	path  string
	mutex sync.Mutex
	// database is nil while the file is not open.
	database *bbolt.DB
	isClosed bool
	// trimmedAt is the wall time of the last pass over all histories.
	trimmedAt int64
	builder   segmentBuilder
	// isDiskLow is replaced by tests.
	isDiskLow func(path string) bool
}

// New does not access the disk.
func New(path string) *Archive { return &Archive{path: path, isDiskLow: isDiskLow} }

// Close waits for the call in progress. Later ones fail.
func (a *Archive) Close() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed = true; a.database == nil {
		return nil
	}
	return a.database.Close()
}

// hasFile is true for an open file that was unlinked.
func (a *Archive) hasFile() bool {
	if a.database != nil {
		return true
	}
	_, err := os.Stat(a.path)
	return !errors.Is(err, fs.ErrNotExist)
}

// runTransaction calls work in a transaction of run, which is Update or View.
func (a *Archive) runTransaction(run func(*bbolt.DB, func(*bbolt.Tx) error) error, work func(*bbolt.Tx) error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return fs.ErrClosed
	}
	err := convertPanic(func() (err error) {
		if a.database == nil {
			// Without a timeout, a file that a failed Open still locks would block forever.
			a.database, err = bbolt.Open(a.path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType})
		}
		if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && !isSystemError && !errors.Is(err, bolterrors.ErrTimeout) {
			return fmt.Errorf("%w: %w", grantlog.ErrCorrupt, err)
		} else if err != nil {
			return err
		}
		return run(a.database, work)
	})
	if errors.Is(err, grantlog.ErrCorrupt) {
		if damaged := a.database; damaged != nil {
			go damaged.Close() // It blocks if the panic has left one of bbolt's locks held.
		}
		a.database = nil
		return errors.Join(fmt.Errorf("deleted %s: %w", a.path, err), os.Remove(a.path))
	}
	return err
}

// convertPanic keeps a damaged file from ending the process: bbolt panics on one, or faults in its memory map.
func convertPanic(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", grantlog.ErrCorrupt, cause)
		}
	}()
	return work()
}

// viewHistory passes an empty history to read if the archive has none with id.
func (a *Archive) viewHistory(id grantlog.HistoryID, read func(*history) error) error {
	if !a.hasFile() {
		return read(newEmptyHistory())
	}
	return a.runTransaction((*bbolt.DB).View, func(transaction *bbolt.Tx) error {
		stored, err := loadHistory(transaction.Bucket(encodeHistoryID(id)))
		if err != nil {
			return err
		}
		return read(stored)
	})
}
