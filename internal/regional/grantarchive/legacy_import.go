package grantarchive

// A file of format 1 has a bucket for each history. It is not changed before the upgrade has finished, so release 0.7.0 can use it after a rollback.
// Each process imports it.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// legacyFormatVersion starts the name of each bucket. The start index and the namespace follow.
const legacyFormatVersion = 1

// legacyImport is the progress of the copy.
type legacyImport struct {
	path string
	importPosition
	isFinished bool
	// isRemovable is set if the file exists, and every read of it has succeeded.
	isRemovable, hasReadFailed bool
	// isInPlace is set while the copy continues on an almost full disk, which must keep minFreeSize (legacy_in_place.go).
	isUpgradeFinished, isInPlace bool
	minFreeSize                  uint64
	// isPausedWithSpace is set while the copy pauses, and new records may use its space. After a restart, the file may already have holes.
	isPausedWithSpace bool
}

// legacyImporter performs one transaction of the copy.
type legacyImporter struct {
	historyImporter
	boltReader
	copied []copiedParts
}

// continueImport copies the next part of the file of format 1. On a disk that is almost full, it converts in place or pauses.
func (a *Archive) continueImport() (result grantlog.Maintenance, err error) {
	if a.legacy.isInPlace, a.legacy.isPausedWithSpace = false, false; a.legacy.isFinished {
		return result, nil
	}
	flags := os.O_RDONLY
	if a.legacy.isUpgradeFinished {
		flags = os.O_RDWR
	}
	file, err := os.OpenFile(a.legacy.path, flags, 0)
	if a.legacy.isFinished = errors.Is(err, fs.ErrNotExist); a.legacy.isFinished {
		return result, nil
	} else if err != nil {
		return result, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return result, err
	}
	importer := &legacyImporter{historyImporter: a.newImporter(a.legacy.importPosition), boltReader: boltReader{file: file, fileSize: uint64(info.Size())}}
	if info.Size() > minGrownSize && importer.isDiskLow {
		if a.legacy.isInPlace = a.canConvertInPlace(file, info.Size()); !a.legacy.isInPlace {
			a.legacy.isPausedWithSpace = a.hasConversionSpace() // Guard PAUSE_KEEPS_RECORDS.
			return result, fmt.Errorf("the disk has less than 2 GiB free, so the conversion of %s is paused", a.legacy.path)
		}
		importer.isDiskLow = false // No write deletes meanwhile, so undoTrim applies.
	}
	var isFinished bool
	if err := a.runTransaction(func(s *store) { isFinished = importer.importBuckets(s) }); err != nil {
		return result, err
	}
	a.legacy.importPosition, a.legacy.isFinished = importer.importPosition, isFinished
	a.legacy.hasReadFailed = a.legacy.hasReadFailed || importer.ioErr != nil
	a.legacy.isRemovable = isFinished && !a.legacy.hasReadFailed
	if importer.isDamaged || importer.hasSkipped || importer.ioErr != nil {
		err = errors.Join(fmt.Errorf("skipped the damaged parts of %s", a.legacy.path), importer.ioErr)
	}
	if a.legacy.isInPlace && !a.legacy.hasReadFailed {
		err = errors.Join(err, importer.freeCopiedPages(file))
	}
	return grantlog.Maintenance{HasMoreWork: !isFinished, Incomplete: importer.incomplete}, err
}

func (l *legacyImport) removeFile() error {
	if !l.isRemovable {
		return nil
	}
	l.isRemovable = false
	return os.Remove(l.path)
}

func (m *legacyImporter) importBuckets(s *store) (isFinished bool) {
	return m.visitBucket(m.readRootBucket(), m.historyName, func(bucket boltElement) bool {
		m.selectHistory(bucket.key)
		id, header := m.readHeader(bucket)
		if header == nil {
			m.isDamaged = true
			return true
		}
		parts := copiedParts{bucket: bucket.value, firstKey: getFirstPartKey(m.nextKey), endKey: []byte{partKind + 1}}
		restartCount := len(m.incomplete)
		isComplete := m.importHistory(s, id, header, m.openBucket(bucket.value, header))
		if !isComplete {
			parts.endKey = getFirstPartKey(m.nextKey)
		}
		if len(m.incomplete) > restartCount { // The archive no longer has the segments before the previous position. Guard IN_PLACE_AFTER_RESTART.
			parts.firstKey = []byte{partKind}
		}
		m.copied = append(m.copied, parts)
		return isComplete
	})
}

// readHeader returns nil if the header is damaged, or does not belong to the name of bucket.
func (m *legacyImporter) readHeader(bucket boltElement) (id grantlog.HistoryID, header *peerpb.StoredHistory) {
	if len(bucket.key) <= 9 || bucket.key[0] != legacyFormatVersion {
		return id, nil
	}
	id = grantlog.HistoryID{StartIndex: binary.BigEndian.Uint64(bucket.key[1:]), Namespace: string(bucket.key[9:])}
	m.visitBucket(bucket.value, nil, func(first boltElement) bool {
		decoded := &peerpb.StoredHistory{}
		if value, isValid := verifyChecksum(0, first.key, first.value); isValid && first.key[0] == headerKind &&
			decoded.UnmarshalVT(value) == nil && decoded.Settings.GetStartIndex() == id.StartIndex {
			header = decoded
		}
		return false
	})
	return id, header
}

func (m *legacyImporter) openBucket(bucket []byte, header *peerpb.StoredHistory) importSource {
	return func(firstKey []byte, visit func(key, value []byte) bool) {
		wasDamaged := m.isDamaged
		m.isDamaged = false
		m.visitBucket(bucket, firstKey, func(element boltElement) bool {
			value, isValid := verifyChecksum(0, element.key, element.value)
			m.isDamaged = m.isDamaged || !isValid
			return !isValid || visit(element.key, value)
		})
		header.HasLostSpans = header.HasLostSpans || m.isDamaged && firstKey[0] == spanKind
		m.isDamaged = m.isDamaged || wasDamaged
	}
}
