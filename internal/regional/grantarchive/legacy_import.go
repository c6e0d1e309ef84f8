package grantarchive

// A file of format 1 has a bucket for each history, with the keys and values of history.go. It is never changed, so
// release 0.7.0 can still use it after a rollback. Each process copies what the archive lacks of it, like fetched blocks.
// A segment proves itself by its checksums, and one that is damaged or hidden leaves a gap.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// legacyFormatVersion starts the name of each bucket. The start index and the namespace follow.
	legacyFormatVersion = 1
	// maxImportCost bounds one transaction to about 0.2 s. The unit is a byte of records.
	maxImportCost = 8 << 20
	// importedKeyCost is that of each span and segment.
	importedKeyCost = 512
)

// legacyImport is the progress of the copy.
type legacyImport struct {
	path string
	// The copy continues in the bucket bucketName at nextKey. Its spans precede its segments.
	bucketName, nextKey []byte
	isFinished          bool
	// isRemovable is set if the file exists, and every read of it has succeeded.
	isRemovable, hasReadFailed bool
}

// legacyImporter performs one transaction of the copy.
type legacyImporter struct {
	legacyImport
	boltReader
	builder       *segmentBuilder
	cost, maxCost uint64
	isDiskLow     bool
	// incomplete has the histories whose deletions undoTrim has turned into missing ranges.
	incomplete []grantlog.TrimmedHistory
}

// continueImport copies the next part of the file of format 1. It pauses on a disk that is almost full.
func (a *Archive) continueImport() (result grantlog.Maintenance, err error) {
	if a.legacy.isFinished {
		return result, nil
	}
	file, err := os.Open(a.legacy.path)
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
	isDiskLow := a.isDiskLow(a.path)
	if info.Size() > minGrownSize && isDiskLow {
		return result, fmt.Errorf("the disk has less than 2 GiB free, so the conversion of %s is paused", a.legacy.path)
	}
	importer := &legacyImporter{
		legacyImport: a.legacy, boltReader: boltReader{file: file, fileSize: uint64(info.Size())}, builder: &a.builder, maxCost: a.maxImportCost, isDiskLow: isDiskLow,
	}
	if err := a.runTransaction(importer.importBuckets); err != nil {
		return result, err
	}
	importer.hasReadFailed = importer.hasReadFailed || importer.ioErr != nil
	importer.isRemovable = importer.isFinished && !importer.hasReadFailed
	if a.legacy = importer.legacyImport; importer.isDamaged || importer.ioErr != nil {
		err = errors.Join(fmt.Errorf("skipped the damaged parts of %s", a.legacy.path), importer.ioErr)
	}
	return grantlog.Maintenance{HasMoreWork: !a.legacy.isFinished, Incomplete: importer.incomplete}, err
}

func (l *legacyImport) removeFile() error {
	if !l.isRemovable {
		return nil
	}
	l.isRemovable = false
	return os.Remove(l.path)
}

func (m *legacyImporter) importBuckets(s *store) {
	m.isFinished = m.visitBucket(m.readRootBucket(), m.bucketName, func(bucket boltElement) bool {
		if !bytes.Equal(bucket.key, m.bucketName) {
			m.bucketName, m.nextKey = bytes.Clone(bucket.key), []byte{spanKind}
		}
		id, header := m.readHeader(bucket)
		if header == nil {
			m.isDamaged = true
			return true
		}
		h := createHistory(s, id, header.Settings)
		defer h.putHeader()
		m.undoTrim(h, id, header)
		if first := h.findNextSegment(0); h.TrimmedRevision == 0 && (first == nil || first.Block.After >= header.TrimmedRevision) {
			h.TrimmedRevision, h.TrimmedAtUs, h.TrimCause = header.TrimmedRevision, header.TrimmedAtUs, header.TrimCause
		}
		if m.nextKey[0] == spanKind {
			// A span that the archive has deleted with its end must not return.
			if h.TrimmedRevision <= header.TrimmedRevision && !m.visitValues(bucket.value, func(value []byte) { m.importSpan(h, value) }) {
				return false
			}
			m.nextKey = []byte{segmentKind}
		}
		return m.visitValues(bucket.value, func(value []byte) { m.importSegment(h, bucket.value, value) }) && h.err == nil
	})
}

// undoTrim restarts the copy of h after a deletion that its size limit does not require, as on a low disk.
// The copy would otherwise skip every earlier record, and the file with them would be deleted. Guard LEGACY_OUTLASTS_LOW_DISK.
func (m *legacyImporter) undoTrim(h *history, id grantlog.HistoryID, header *peerpb.StoredHistory) {
	if m.isDiskLow || h.TrimMaxSize == 0 || h.TrimMaxSize >= protocol.GetHistorySize(h.Settings) || h.TrimmedRevision <= header.TrimmedRevision {
		return
	}
	m.incomplete, m.nextKey = append(m.incomplete, grantlog.TrimmedHistory{History: id, TrimmedRevision: h.TrimmedRevision}), []byte{spanKind}
	h.TrimmedRevision, h.TrimmedAtUs, h.TrimCause, h.TrimMaxSize = header.TrimmedRevision, header.TrimmedAtUs, header.TrimCause, 0
}

// readHeader returns nil if the header is damaged, or does not belong to the name of bucket.
func (m *legacyImporter) readHeader(bucket boltElement) (id grantlog.HistoryID, header *peerpb.StoredHistory) {
	if m.cost += importedKeyCost; len(bucket.key) <= 9 || bucket.key[0] != legacyFormatVersion {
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

// visitValues continues with the values of the kind of nextKey, and reports whether it has reached their end.
func (m *legacyImporter) visitValues(bucket []byte, visit func(value []byte)) bool {
	isComplete, kind := true, m.nextKey[0]
	m.visitBucket(bucket, m.nextKey, func(element boltElement) bool {
		value, isValid := verifyChecksum(0, element.key, element.value)
		switch {
		case !isValid:
			m.isDamaged = true
		case element.key[0] != kind:
			return false
		case m.cost >= m.maxCost:
			m.nextKey, isComplete = bytes.Clone(element.key), false
		default:
			m.cost += importedKeyCost
			visit(value)
		}
		return isComplete
	})
	return isComplete
}

// importSpan takes only the start of a grant. The segment with its end adds that.
func (m *legacyImporter) importSpan(h *history, value []byte) {
	var span grantlog.Record
	if decoder := (grantlog.Decoder{Data: value}); !decoder.ReadRecord(&span) {
		m.isDamaged = true
	} else if stored := h.findSpan(&span); h.findSegment(span.Token) == nil && (stored.Token == 0 || span.HasStart && !stored.HasStart) {
		span.SetEnd(&stored)
		h.putSpan(&span)
	}
}

func (m *legacyImporter) importSegment(h *history, bucket, value []byte) {
	segment := &peerpb.GrantSegment{}
	if segment.UnmarshalVT(value) != nil || segment.Block == nil {
		m.isDamaged = true
		return
	}
	if len(h.listMissing(segment.Block.After, segment.Block.Last)) == 0 {
		return
	}
	var records []grantlog.Record
	var partCount uint32
	m.visitBucket(bucket, encodePartKey(segment, 0), func(part boltElement) bool {
		compressed, isValid := verifyChecksum(0, part.key, part.value)
		if partCount == segment.PartCount || !isValid || !bytes.Equal(part.key, encodePartKey(segment, partCount)) ||
			decodePart(segment, compressed, func(record *grantlog.Record) { records = append(records, *record) }) != nil {
			return false
		}
		partCount++
		return true
	})
	if m.cost += segment.RawSize; partCount != segment.PartCount { // Guard LEGACY_WHOLE_SEGMENTS.
		m.isDamaged = true
		return
	}
	m.builder.insertBlock(h, encodeBlock(segment, records))
}
