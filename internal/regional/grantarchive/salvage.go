package grantarchive

// A damaged file is renamed, imported into a new one, and then deleted. Writing to it instead would reach its damaged pages again.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// getDamagedPath returns the name of a damaged file. The numbers start at 1, and the highest is imported first.
func (a *Archive) getDamagedPath(number int) string { return fmt.Sprint(a.path, ".damaged-", number) }

func (a *Archive) countDamagedFiles() (count int) {
	for _, err := os.Stat(a.getDamagedPath(1)); err == nil; _, err = os.Stat(a.getDamagedPath(count + 1)) {
		count++
	}
	return count
}

// renameDamagedFile requires that the file is closed. Each import restarts, because it has lost its destination. Guard HISTORY_SALVAGED.
func (a *Archive) renameDamagedFile() error {
	a.legacy, a.salvagePosition = legacyImport{path: a.legacy.path}, importPosition{}
	return os.Rename(a.path, a.getDamagedPath(a.countDamagedFiles()+1))
}

// continueSalvage copies the next part of a damaged file. On a disk that is almost full, it deletes the rest instead,
// so that the records of other replicas have space.
func (a *Archive) continueSalvage() (result grantlog.Maintenance, err error) {
	count := a.countDamagedFiles()
	if count == 0 {
		return result, nil
	}
	path, importer, isFinished := a.getDamagedPath(count), a.newImporter(a.salvagePosition), true
	info, err := os.Stat(path)
	if err != nil {
		return result, err
	}
	source := &store{statements: map[string]*sqlite3.Stmt{}}
	switch err = convertPanic(func() error { return source.openFile(path) }); {
	case err == nil && info.Size() > minGrownSize && importer.isDiskLow:
		err = fmt.Errorf("deleted the rest of %s, because the disk has less than 2 GiB free", path)
	case err == nil:
		err = a.runTransaction(func(s *store) { isFinished = importer.importFile(s, source) })
		if err != nil {
			return result, errors.Join(err, convertPanic(source.closeFile))
		}
	case isDamage(err):
		err = fmt.Errorf("deleted %s, which cannot be opened: %s", path, err.Error())
	default:
		return result, errors.Join(fmt.Errorf("%s: %w", path, err), convertPanic(source.closeFile))
	}
	err = errors.Join(err, convertPanic(source.closeFile))
	if a.salvagePosition = importer.importPosition; isFinished {
		a.salvagePosition = importPosition{}
		if removalErr := os.Remove(path); removalErr != nil {
			return result, errors.Join(err, removalErr)
		}
	}
	return grantlog.Maintenance{HasMoreWork: !isFinished || count > 1, Incomplete: importer.incomplete}, err
}

// importFile reports whether it has reached the end of source.
func (m *historyImporter) importFile(destination, source *store) bool {
	histories := source.listHistories()
	if source.skipDamage() { // The list is from an index.
		histories = source.queryHistories("SELECT id, number FROM histories NOT INDEXED ORDER BY id")
		source.skipDamage()
	}
	isFinished := !slices.ContainsFunc(histories, func(found row) bool {
		if bytes.Compare(found.key, m.historyName) < 0 {
			return false
		}
		m.selectHistory(found.key)
		id := decodeHistoryID(found.key)
		damaged := loadHistory(source, id, found.number)
		if source.skipDamage() { // Maintain restores the settings.
			damaged.StoredHistory = &peerpb.StoredHistory{HasLostSpans: true}
		}
		return !m.importHistory(destination, id, damaged.StoredHistory, damaged.visitIntactEntries)
	})
	destination.recordError(source.err)
	return isFinished
}

// skipDamage clears the error of a read that would fail again, and reports whether there was one.
func (s *store) skipDamage() bool {
	if !isDamage(s.err) && !errors.Is(s.err, sqlite3.IOERR_READ) {
		return false
	}
	s.err = nil
	return true
}

// visitIntactEntries is an importSource. It ends at the first damaged part, because a segment needs all of its parts.
func (h *history) visitIntactEntries(firstKey []byte, visit func(key, value []byte) bool) {
	for firstKey != nil {
		entries := h.listEntries(h.number, firstKey, 1)
		if h.skipDamage() && firstKey[0] != partKind {
			h.HasLostSpans = h.HasLostSpans || firstKey[0] == spanKind
			firstKey = h.findReadableKey(firstKey)
			continue
		}
		if len(entries) == 0 {
			return
		}
		if value, isValid := verifyChecksum(h.checksumSeed, entries[0].key, entries[0].value); !isValid {
			h.HasLostSpans = h.HasLostSpans || firstKey[0] == spanKind
		} else if !visit(entries[0].key, value) {
			return
		}
		firstKey = slices.Concat(entries[0].key, []byte{0})
	}
}

// findReadableKey returns a key of the same kind and a higher revision whose search avoids the damaged page that the search for
// failedKey reaches, or nil. It doubles its step, so that it rarely passes further damage, and then bisects the last step.
func (h *history) findReadableKey(failedKey []byte) []byte {
	isReadable := func(revision int64) bool {
		h.listEntries(h.number, encodeKey(failedKey[0], revision, nil), 1)
		return !h.skipDamage()
	}
	var failed, readable int64
	if len(failedKey) >= 9 {
		failed = int64(binary.BigEndian.Uint64(failedKey[1:]) & math.MaxInt64)
	}
	for step := uint64(1); ; step, failed = 2*step, readable {
		if failed == math.MaxInt64 {
			return nil
		}
		if readable = failed + int64(min(step, uint64(math.MaxInt64-failed))); isReadable(readable) {
			break
		}
	}
	for readable-failed > 1 {
		if middle := failed + (readable-failed)/2; isReadable(middle) {
			readable = middle
		} else {
			failed = middle
		}
	}
	return encodeKey(failedKey[0], readable, nil)
}
