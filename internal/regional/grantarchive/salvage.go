package grantarchive

// A damaged file is renamed, imported into a new one, and then deleted. Writing to it instead would reach its damaged pages again.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// scannedBytesPerCost makes one part of a scan about as long as one transaction of the copy.
const scannedBytesPerCost = 4

// salvageProgress concerns the damaged file with the highest number.
type salvageProgress struct {
	// index is nil before the scan.
	index *damagedFile
	// isInPlace is set while the copy continues on an almost full disk, which must keep minFreeSize.
	isInPlace   bool
	minFreeSize uint64
}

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
	a.legacy, a.salvage, a.salvagePosition = legacyImport{path: a.legacy.path}, salvageProgress{}, importPosition{}
	return os.Rename(a.path, a.getDamagedPath(a.countDamagedFiles()+1))
}

// continueSalvage scans or copies the next part of a damaged file.
func (a *Archive) continueSalvage() (result grantlog.Maintenance, err error) {
	count := a.countDamagedFiles()
	if a.salvage.isInPlace = false; count == 0 {
		return result, nil
	}
	path, importer := a.getDamagedPath(count), a.newImporter(a.salvagePosition)
	isFinished, err := a.salvagePart(path, &importer)
	if isFinished {
		a.salvage, a.salvagePosition = salvageProgress{}, importPosition{}
		if removalErr := os.Remove(path); removalErr != nil {
			return result, errors.Join(err, removalErr)
		}
	}
	return grantlog.Maintenance{HasMoreWork: isFinished && count > 1 || !isFinished && err == nil, Incomplete: importer.incomplete}, err
}

// salvagePart frees the pages that it has copied if the disk is almost full. If that fails, it gives the rest up,
// so that the records of other replicas have space.
func (a *Archive) salvagePart(path string, importer *historyImporter) (isFinished bool, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	if info.Size() > minGrownSize && importer.isDiskLow {
		freeSize := a.getFreeSize(a.path)
		a.salvage.minFreeSize = cmp.Or(a.salvage.minFreeSize, computeMinFreeSize(freeSize))
		if freeSize < a.salvage.minFreeSize || punchHole(file, info.Size(), 1) != nil { // Guard SALVAGE_IN_PLACE.
			return true, fmt.Errorf("deleted the rest of %s, because the disk has less than 2 GiB free, and no room for its copy", path)
		}
		a.salvage.isInPlace, importer.isDiskLow = true, false // No write deletes meanwhile, so undoTrim applies.
	}
	if a.salvage.index == nil || a.salvage.index.err != nil {
		a.salvage.index = newDamagedFile()
	}
	source := a.salvage.index
	source.file, source.fileSize = file, info.Size()
	if source.scanPages(max(a.maxImportCost*scannedBytesPerCost/pageSize, 1)); !source.isScanned() || source.err != nil {
		return false, source.err
	}
	if err := a.runTransaction(func(s *store) { isFinished = importer.importFile(s, source) }); err != nil {
		return false, err
	}
	if a.salvagePosition = importer.importPosition; a.salvage.isInPlace && !isFinished {
		err = source.freeCopiedPages(file, a.salvagePosition)
	}
	return isFinished, err
}

// importFile reports whether it has reached the end of source.
func (m *historyImporter) importFile(destination *store, source *damagedFile) bool {
	isFinished := !slices.ContainsFunc(source.histories, func(damaged *damagedHistory) bool {
		if bytes.Compare(damaged.id, m.historyName) < 0 {
			return false
		}
		m.selectHistory(damaged.id)
		if damaged.header == nil {
			damaged.header = source.readHeader(damaged)
		}
		return !m.importHistory(destination, decodeHistoryID(damaged.id), damaged.header, source.openHistory(damaged))
	})
	destination.recordError(source.err)
	return isFinished
}
