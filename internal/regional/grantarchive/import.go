package grantarchive

// An import copies what the archive lacks of another file, like fetched blocks. That file has the keys and values of
// history.go. A segment proves itself by its checksums, and one that is damaged or hidden leaves a gap.

import (
	"bytes"
	"hash/crc32"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const (
	// maxImportCost bounds one transaction to about 0.2 s. The unit is a byte of records.
	maxImportCost = 8 << 20
	// importedKeyCost is that of each span and segment.
	importedKeyCost = 512
)

// importSource calls visit with the intact entries of one history from firstKey on, until that returns false.
type importSource func(firstKey []byte, visit func(key, value []byte) bool)

// importPosition is where a copy continues. The spans of a history precede its segments.
type importPosition struct{ historyName, nextKey []byte }

// historyImporter performs one transaction of a copy.
type historyImporter struct {
	importPosition
	builder               *segmentBuilder
	cost, maxCost         uint64
	isDiskLow, hasSkipped bool
	// incomplete has the histories whose deletions undoTrim has turned into missing ranges.
	incomplete []grantlog.TrimmedHistory
}

func (a *Archive) newImporter(position importPosition) historyImporter {
	return historyImporter{importPosition: position, builder: &a.builder, maxCost: a.maxImportCost, isDiskLow: a.isDiskLow(a.path)}
}

// selectHistory precedes importHistory. The names of successive histories must rise.
func (m *historyImporter) selectHistory(name []byte) {
	if m.cost += importedKeyCost; !bytes.Equal(name, m.historyName) {
		m.historyName, m.nextKey = bytes.Clone(name), []byte{spanKind}
	}
}

// importHistory reports whether it has reached the end of source.
func (m *historyImporter) importHistory(s *store, id grantlog.HistoryID, header *peerpb.StoredHistory, source importSource) bool {
	h := createHistory(s, id, header.Settings)
	defer func() {
		h.HasLostSpans = h.HasLostSpans || header.HasLostSpans // source may set it.
		h.putHeader()
	}()
	m.undoTrim(h, id, header)
	if first := h.findNextSegment(0); h.TrimmedRevision == 0 && (first == nil || first.Block.After >= header.TrimmedRevision) {
		h.TrimmedRevision, h.TrimmedAtUs, h.TrimCause = header.TrimmedRevision, header.TrimmedAtUs, header.TrimCause
	}
	if m.nextKey[0] == spanKind {
		// A span that the archive has deleted with its end must not return.
		if h.TrimmedRevision <= header.TrimmedRevision && !m.visitValues(source, func(value []byte) { m.importSpan(h, value) }) {
			return false
		}
		m.nextKey = []byte{segmentKind}
	}
	return m.visitValues(source, func(value []byte) { m.importSegment(h, source, value) }) && h.err == nil
}

// undoTrim restarts the copy of h after a deletion that its size limit does not require, as on a low disk.
// The copy would otherwise skip every earlier record, and the file with them would be deleted. Guard LEGACY_OUTLASTS_LOW_DISK.
func (m *historyImporter) undoTrim(h *history, id grantlog.HistoryID, header *peerpb.StoredHistory) {
	if m.isDiskLow || h.TrimMaxSize == 0 || h.TrimMaxSize >= protocol.GetHistorySize(h.Settings) || h.TrimmedRevision <= header.TrimmedRevision {
		return
	}
	m.incomplete, m.nextKey = append(m.incomplete, grantlog.TrimmedHistory{History: id, TrimmedRevision: h.TrimmedRevision}), []byte{spanKind}
	h.TrimmedRevision, h.TrimmedAtUs, h.TrimCause, h.TrimMaxSize = header.TrimmedRevision, header.TrimmedAtUs, header.TrimCause, 0
}

// visitValues continues with the values of the kind of nextKey, and reports whether it has reached their end.
func (m *historyImporter) visitValues(source importSource, visit func(value []byte)) bool {
	isComplete, kind := true, m.nextKey[0]
	source(m.nextKey, func(key, value []byte) bool {
		switch {
		case key[0] != kind:
			return false
		case m.cost >= m.maxCost:
			m.nextKey, isComplete = bytes.Clone(key), false
		default:
			m.cost += importedKeyCost
			visit(value)
		}
		return isComplete
	})
	return isComplete
}

// importSpan takes only the start of a grant. The segment with its end adds that.
func (m *historyImporter) importSpan(h *history, value []byte) {
	var span grantlog.Record
	if decoder := (grantlog.Decoder{Data: value}); !decoder.ReadRecord(&span) {
		m.hasSkipped = true
	} else if stored := h.findSpan(&span); h.findSegment(span.Token) == nil && (stored.Token == 0 || span.HasStart && !stored.HasStart) {
		span.SetEnd(&stored)
		h.putSpan(&span)
	}
}

func (m *historyImporter) importSegment(h *history, source importSource, value []byte) {
	segment := &peerpb.GrantSegment{}
	if segment.UnmarshalVT(value) != nil || segment.Block == nil {
		m.hasSkipped = true
		return
	}
	if len(h.listMissing(segment.Block.After, segment.Block.Last)) == 0 {
		return
	}
	var records []grantlog.Record
	var partCount, checksum uint32
	source(encodePartKey(segment, 0), func(key, compressed []byte) bool {
		if partCount == segment.PartCount || !bytes.Equal(key, encodePartKey(segment, partCount)) ||
			decodePart(segment, compressed, func(record *grantlog.Record) { records = append(records, *record) }) != nil {
			return false
		}
		partCount, checksum = partCount+1, crc32.Update(checksum, checksumTable, compressed)
		return true
	})
	if m.cost += segment.RawSize; partCount != segment.PartCount { // Guard LEGACY_WHOLE_SEGMENTS.
		m.hasSkipped = true
		return
	}
	// A transaction that was rolled back can leave the parts of another segment with the same keys in free pages.
	if segment.PartsChecksum != 0 && checksum != segment.PartsChecksum { // Guard SALVAGE_MATCHES_PARTS.
		m.hasSkipped = true
		return
	}
	m.builder.insertBlock(h, encodeBlock(segment, records))
}
