// Package grantarchive stores a replica's histories of grants in one SQLite file (docs/design/grant-history.md).
package grantarchive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// Archive implements grantlog.Archive. It creates its file with the first write, and replaces a corrupt
// one by a copy of its intact records.
type Archive struct {
	path  string
	mutex sync.Mutex
	// store is nil while the file is not open.
	store    *store
	isClosed bool
	builder  segmentBuilder
	legacy   legacyImport
	spills   spillFiles
	salvage  salvageProgress
	// salvagePosition is in the damaged file with the highest number.
	salvagePosition importPosition
	// maxImportCost, isDiskLow and getFreeSize are replaced by tests.
	maxImportCost uint64
	isDiskLow     func(path string) bool
	getFreeSize   func(path string) uint64
}

// New does not access the disk. The names of the files start with pathPrefix.
func New(pathPrefix string) *Archive {
	return &Archive{
		path: pathPrefix + ".sqlite", legacy: legacyImport{path: pathPrefix + ".db"}, maxImportCost: maxImportCost, isDiskLow: isDiskLow, getFreeSize: getFreeSize,
		spills: spillFiles{directory: pathPrefix + ".waiting", byHistory: map[grantlog.HistoryID]*spillQueue{}, writeFile: vfs.WriteFileAtomically},
	}
}

// Close waits for the call in progress. Later ones fail.
func (a *Archive) Close() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isClosed = true
	return a.closeStore()
}

func (a *Archive) closeStore() error {
	closed := a.store
	if a.store = nil; closed == nil {
		return nil
	}
	return convertPanic(closed.closeFile)
}

// hasFile is true for an open file that was unlinked.
func (a *Archive) hasFile() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.store != nil || mayExist(a.path)
}

func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// runTransaction commits the changes of work, unless the store has failed. Each failure closes
// the file, so that the next transaction starts from what the disk has.
func (a *Archive) runTransaction(work func(*store)) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return fs.ErrClosed
	}
	err := convertPanic(func() error {
		if a.store == nil {
			a.store = &store{statements: map[string]*sqlite3.Stmt{}}
			if err := a.store.openFile(a.path); err != nil {
				return err
			}
		}
		a.store.executeScript("BEGIN")
		work(a.store)
		a.store.executeScript("COMMIT")
		return a.store.err
	})
	if err == nil {
		return nil
	}
	closeErr := a.closeStore()
	if !isDamage(err) {
		return errors.Join(fmt.Errorf("%s: %w", a.path, err), closeErr)
	}
	if !errors.Is(err, grantlog.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", grantlog.ErrCorrupt, err)
	}
	return errors.Join(fmt.Errorf("%s is replaced by a copy of its intact records: %w", a.path, err), closeErr, a.renameDamagedFile())
}

// convertPanic keeps the history from ending the process. The SQLite driver panics if it exhausts its memory limit.
func convertPanic(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return work()
}

// viewHistory passes an empty history to read if the archive has none with id.
func (a *Archive) viewHistory(id grantlog.HistoryID, read func(*history)) error {
	if !a.hasFile() {
		read(loadHistory(&store{}, id, 0))
		return nil
	}
	return a.runTransaction(func(s *store) { read(loadHistory(s, id, s.findHistoryNumber(id))) })
}
