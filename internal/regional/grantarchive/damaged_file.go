package grantarchive

// A scan of all pages finds the rows of a damaged file, so that a damaged page hides no other. A deleted row
// is not among them, because the store overwrites the pages that it frees.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxKeyEnd bounds the position in a payload at which its key or its history's ID ends.
const maxKeyEnd = 64 + protocol.MaxNameLength

// damagedFile is an index of the rows in the pages that have been scanned.
type damagedFile struct {
	sqliteReader
	scannedCount uint32
	// histories is sorted by ID once the scan has finished, like the rows of each by key.
	histories []*damagedHistory
	byNumber  map[int64]*damagedHistory
	// partCounts counts the rows of each page of parts that are not yet copied.
	partCounts map[uint32]uint16
}

type damagedHistory struct {
	// id is nil if no intact page has it.
	id   []byte
	rows []rowLocation
	// header is nil before the copy.
	header *peerpb.StoredHistory
	// The parts among the first freedCount rows no longer need their pages.
	freedCount int
}

type rowLocation struct {
	key        string
	pageNumber uint32
	cellIndex  uint16
	// copyRank is 1 if the key is that of a segment, and the row is its copy among the parts.
	copyRank uint8
	// size is the share of a span or a segment in StoredHistory.size.
	size uint64
}

func compareLocations(a, b rowLocation) int {
	return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.copyRank, b.copyRank))
}

func newDamagedFile() *damagedFile {
	return &damagedFile{byNumber: map[int64]*damagedHistory{}, partCounts: map[uint32]uint16{}}
}

func (f *damagedFile) isScanned() bool { return int64(f.scannedCount) >= f.fileSize/pageSize }

// scanPages continues the scan for up to count pages.
func (f *damagedFile) scanPages(count uint64) {
	if f.isScanned() {
		return
	}
	for ; count > 0 && !f.isScanned() && f.err == nil; count-- {
		f.scannedCount++
		page := f.readPage(f.scannedCount)
		for index := range countCells(page) {
			f.addRow(decodeCell(page, index), rowLocation{pageNumber: f.scannedCount, cellIndex: uint16(index)})
		}
	}
	if !f.isScanned() {
		return
	}
	f.histories = slices.DeleteFunc(f.histories, func(h *damagedHistory) bool { return h.id == nil })
	slices.SortFunc(f.histories, func(a, b *damagedHistory) int { return bytes.Compare(a.id, b.id) })
	for _, h := range f.histories {
		slices.SortFunc(h.rows, compareLocations)
		h.rows = slices.CompactFunc(h.rows, func(a, b rowLocation) bool { return compareLocations(a, b) == 0 })
	}
}

func (f *damagedFile) ensureHistory(number int64) *damagedHistory {
	if f.byNumber[number] == nil {
		f.byNumber[number] = &damagedHistory{}
		f.histories = append(f.histories, f.byNumber[number])
	}
	return f.byNumber[number]
}

// addRow tells the tables and indexes apart by the types of their columns. It skips the index of the parts.
func (f *damagedFile) addRow(c cell, location rowLocation) {
	payload, _ := f.readPayload(c, maxKeyEnd)
	switch columns := decodeColumns(payload); {
	case len(columns) == 2 && len(columns[1].blob) > historyIDPrefixSize:
		f.ensureHistory(int64(c.rowID)).id = columns[1].blob
	case len(columns) == 2 && len(columns[0].blob) > historyIDPrefixSize:
		f.ensureHistory(columns[1].integer).id = columns[0].blob
	case len(columns) == 3 && len(columns[1].blob) > 0 && columns[2].blob != nil:
		h, key, value := f.ensureHistory(columns[0].integer), columns[1].blob, columns[2].blob
		switch location.key = string(key); key[0] {
		case spanKind:
			location.size = c.payloadSize - uint64(len(payload)-len(value)-len(key)) + keyOverhead
		case segmentKind:
			location.size = decodeStoredSize(value)
		case partKind:
			f.partCounts[location.pageNumber]++
		}
		h.rows = append(h.rows, location)
		if id, segment := cutSegmentCopy(key, value); id != nil { // Guard SALVAGE_USES_SEGMENT_COPIES.
			location.key, location.copyRank, location.size = string(segmentKind)+location.key[1:9], 1, decodeStoredSize(segment)
			if h.rows = append(h.rows, location); h.id == nil {
				h.id = bytes.Clone(id)
			}
		}
	}
}

// cutSegmentCopy returns nil unless value is from putSegmentCopy.
func cutSegmentCopy(key, value []byte) (id, segment []byte) {
	if len(key) != 13 || key[0] != partKind || binary.BigEndian.Uint32(key[9:]) != segmentCopyNumber {
		return nil, nil
	}
	id, size := protowire.ConsumeBytes(value)
	if len(id) <= historyIDPrefixSize {
		return nil, nil
	}
	return id, value[size:]
}

// decodeStoredSize takes an encoded segment that a checksum follows. Wrong bytes only make readHeader suspect lost spans.
func decodeStoredSize(value []byte) uint64 {
	var segment peerpb.GrantSegment
	_ = segment.UnmarshalVT(value[:max(len(value)-crc32.Size, 0)])
	return segment.StoredSize
}

// readHeader finds lost spans by the sizes of the rows, because a damaged page does not show what it had.
func (f *damagedFile) readHeader(h *damagedHistory) *peerpb.StoredHistory {
	header := &peerpb.StoredHistory{}
	rows := h.findRows([]byte{headerKind})
	if len(rows) == 0 || rows[0].key != string(headerKind) {
		return &peerpb.StoredHistory{HasLostSpans: true} // Maintain restores the settings.
	}
	if value, isValid := f.readValue(h, rows[0]); !isValid || header.UnmarshalVT(value) != nil {
		return &peerpb.StoredHistory{HasLostSpans: true}
	}
	var size uint64
	for i := 1; i < len(rows); i++ {
		if rows[i].key != rows[i-1].key {
			size += rows[i].size
		}
	}
	header.HasLostSpans = header.HasLostSpans || size != header.Size // Guard SALVAGE_COUNTS_SPANS.
	return header
}

// findRows returns the rows from firstKey on.
func (h *damagedHistory) findRows(firstKey []byte) []rowLocation {
	index, _ := slices.BinarySearchFunc(h.rows, string(firstKey), func(location rowLocation, key string) int { return strings.Compare(location.key, key) })
	return h.rows[index:]
}

func (f *damagedFile) readRow(location rowLocation) (payload []byte, overflowNumbers []uint32) {
	return f.readPayload(decodeCell(f.readPage(location.pageNumber), int(location.cellIndex)), math.MaxUint64)
}

// readValue returns false if the row has a damaged overflow page, or belongs to another history.
func (f *damagedFile) readValue(h *damagedHistory, location rowLocation) (value []byte, isValid bool) {
	payload, _ := f.readRow(location)
	columns := decodeColumns(payload)
	if len(columns) != 3 {
		return nil, false
	}
	value, isValid = verifyChecksum(crc32.Checksum(h.id, checksumTable), columns[1].blob, columns[2].blob)
	if location.copyRank > 0 {
		_, value = cutSegmentCopy(columns[1].blob, value)
	}
	return value, isValid
}

// openHistory returns an importSource for h, whose header must be set.
func (f *damagedFile) openHistory(h *damagedHistory) importSource {
	return func(firstKey []byte, visit func(key, value []byte) bool) {
		for _, location := range h.findRows(firstKey) {
			if location.key[0] != firstKey[0] {
				return
			}
			value, isValid := f.readValue(h, location)
			if isValid && !visit([]byte(location.key), value) {
				return
			}
			h.header.HasLostSpans = h.header.HasLostSpans || !isValid && firstKey[0] == spanKind
		}
	}
}

// freeCopiedPages must follow the commit of the copy up to position. It keeps each page that has any other row.
func (f *damagedFile) freeCopiedPages(file *os.File, position importPosition) (err error) {
	for _, h := range f.histories {
		order, endKey := bytes.Compare(h.id, position.historyName), []byte{partKind + 1}
		if order > 0 {
			break
		} else if order == 0 {
			endKey = getFirstPartKey(position.nextKey)
		}
		for ; h.freedCount < len(h.rows) && h.rows[h.freedCount].key < string(endKey); h.freedCount++ {
			location := h.rows[h.freedCount]
			if location.key[0] != partKind {
				continue
			}
			var numbers []uint32
			if _, isValid := f.readValue(h, location); isValid { // An outdated row may name the overflow pages of another.
				_, numbers = f.readRow(location)
			}
			if f.partCounts[location.pageNumber]--; f.partCounts[location.pageNumber] == 0 {
				numbers = append(numbers, location.pageNumber)
			}
			for _, number := range numbers {
				err = cmp.Or(err, punchHole(file, int64(number-1)*pageSize, pageSize))
			}
		}
	}
	return err
}
