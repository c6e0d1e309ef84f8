package grantarchive

// Once no rollback needs the file of format 1, a conversion on an almost full disk frees the pages that it has copied.
// A pause would instead make the new file delete new records, and keep the older ones.

import (
	"bytes"
	"cmp"
	"os"
	"slices"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// minInPlaceFreeSize is the free space below which such a conversion never runs.
const minInPlaceFreeSize = 256 << 20

// copiedParts is a range of keys in bucket whose segments a transaction has copied.
type copiedParts struct{ bucket, firstKey, endKey []byte }

// recordLimits accepts nil.
func (l *legacyImport) recordLimits(limits *grantlog.Limits) {
	if limits != nil && limits.IsUpgradeFinished && !l.isUpgradeFinished {
		l.isUpgradeFinished, l.minFreeSize = true, 0 // New records may have used the space of the pause.
	}
}

func (a *Archive) canConvertInPlace(file *os.File, fileSize int64) bool {
	if !a.legacy.isUpgradeFinished || punchHole(file, fileSize, 1) != nil { // Guard IN_PLACE_AFTER_UPGRADE.
		return false
	}
	return a.hasConversionSpace()
}

// hasConversionSpace measures the free space, because a file system with snapshots keeps the blocks of a hole.
func (a *Archive) hasConversionSpace() bool {
	freeSize := a.getFreeSize(a.path)
	a.legacy.minFreeSize = cmp.Or(a.legacy.minFreeSize, computeMinFreeSize(freeSize))
	return freeSize >= a.legacy.minFreeSize // Guard IN_PLACE_FREE_SPACE.
}

// computeMinFreeSize lets a copy in place use a quarter of what was free at its start.
func computeMinFreeSize(freeSize uint64) uint64 { return max(freeSize/4*3, minInPlaceFreeSize) }

// getFirstPartKey returns the key that precedes the parts of the segments from nextKey on.
func getFirstPartKey(nextKey []byte) []byte {
	if nextKey[0] != segmentKind {
		return []byte{partKind}
	}
	return slices.Concat([]byte{partKind}, nextKey[1:])
}

// freeCopiedPages must follow the commit of the copy. It keeps each page that has any other key, or that a search for spans reads.
func (m *legacyImporter) freeCopiedPages(file *os.File) (err error) {
	reader := m.boltReader // It passes the holes of an earlier process, which are no damage.
	reader.finishLeaf = func(page, firstKey, endKey []byte) {
		if bytes.HasPrefix(firstKey, []byte{partKind}) && bytes.HasPrefix(endKey, []byte{partKind}) {
			id, pageCount := boltOrder.Uint64(page), (uint64(len(page))+reader.pageSize-1)/reader.pageSize
			err = cmp.Or(err, punchHole(file, int64(id*reader.pageSize), int64(pageCount*reader.pageSize)))
		}
	}
	for _, parts := range m.copied {
		reader.visitBucket(parts.bucket, parts.firstKey, func(element boltElement) bool { return bytes.Compare(element.key, parts.endKey) < 0 })
	}
	return err
}
