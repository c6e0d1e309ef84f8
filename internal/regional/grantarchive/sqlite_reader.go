package grantarchive

// SQLite reaches a row only through the file's header and the pages above that row. This reader needs neither: it
// decodes single pages, as https://www.sqlite.org/fileformat2.html describes them.

import (
	"encoding/binary"
	"errors"
	"io"
	"syscall"
)

const (
	pageSize       = 4096
	usablePageSize = pageSize - pageChecksumSize
	// A page of an index has rows even if it has children. The table of entries is an index too.
	interiorIndexPage = 2
	leafIndexPage     = 10
	leafTablePage     = 13
	// minLocalSize is the least part of a payload that precedes its overflow pages.
	minLocalSize = (usablePageSize-12)*32/255 - 23
)

// sqliteReader treats a page with a wrong checksum, or that the disk cannot read, as empty. err keeps any other failure.
type sqliteReader struct {
	file     io.ReaderAt
	fileSize int64
	err      error
}

// cell has the start of a row's payload.
type cell struct {
	local               []byte
	payloadSize, rowID  uint64
	firstOverflowNumber uint32
}

// column is an integer unless blob is set.
type column struct {
	blob    []byte
	integer int64
}

// readPage returns nil for a damaged page. The numbers start at 1.
func (r *sqliteReader) readPage(number uint32) []byte {
	page := make([]byte, pageSize)
	if number == 0 {
		return nil
	}
	if _, err := r.file.ReadAt(page, int64(number-1)*pageSize); err != nil {
		if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.EBADMSG) {
			r.err = err
		}
		return nil
	}
	var first, second uint32
	for data := page[:usablePageSize]; len(data) > 0; data = data[8:] {
		first += binary.LittleEndian.Uint32(data) + second
		second += binary.LittleEndian.Uint32(data[4:]) + first
	}
	if binary.LittleEndian.Uint64(page[usablePageSize:]) != uint64(second)<<32|uint64(first) {
		return nil
	}
	return page[:usablePageSize]
}

// cutVarint returns no rest if data ends early. The file has no number that needs a ninth byte.
func cutVarint(data []byte) (value uint64, rest []byte) {
	for i, digit := range data[:min(len(data), 8)] {
		if value = value<<7 | uint64(digit&0x7f); digit < 0x80 {
			return value, data[i+1:]
		}
	}
	return 0, nil
}

// countCells returns 0 for a page without rows.
func countCells(page []byte) int {
	if page == nil || page[0] != interiorIndexPage && page[0] != leafIndexPage && page[0] != leafTablePage {
		return 0
	}
	return min(int(binary.BigEndian.Uint16(page[3:])), usablePageSize/4)
}

// decodeCell returns the zero value for a cell that exceeds its page, as in an overflow page that resembles one with rows.
func decodeCell(page []byte, index int) (c cell) {
	if index >= countCells(page) {
		return cell{}
	}
	childSize, maxLocalSize := 0, uint64((usablePageSize-12)*64/255-23)
	if page[0] == interiorIndexPage {
		childSize = 4
	}
	data := page[min(int(binary.BigEndian.Uint16(page[8+childSize+2*index:]))+childSize, len(page)):]
	if c.payloadSize, data = cutVarint(data); page[0] == leafTablePage {
		c.rowID, data = cutVarint(data)
		maxLocalSize = usablePageSize - 35
	}
	if c.payloadSize <= min(maxLocalSize, uint64(len(data))) {
		c.local = data[:c.payloadSize]
		return c
	}
	localSize := minLocalSize + (c.payloadSize-minLocalSize)%(usablePageSize-4)
	if localSize > maxLocalSize {
		localSize = minLocalSize
	}
	if c.payloadSize <= maxLocalSize || localSize+4 > uint64(len(data)) {
		return cell{}
	}
	c.local, c.firstOverflowNumber = data[:localSize], binary.BigEndian.Uint32(data[localSize:])
	return c
}

// readPayload returns at least the first size bytes of the payload of c, unless that is shorter or damaged.
func (r *sqliteReader) readPayload(c cell, size uint64) (payload []byte, overflowNumbers []uint32) {
	payload = append(payload, c.local...)
	for number := c.firstOverflowNumber; uint64(len(payload)) < min(size, c.payloadSize, uint64(r.fileSize)); {
		page := r.readPage(number)
		if page == nil {
			break
		}
		payload, overflowNumbers, number = append(payload, page[4:]...), append(overflowNumbers, number), binary.BigEndian.Uint32(page)
	}
	return payload[:min(uint64(len(payload)), c.payloadSize)], overflowNumbers
}

// decodeColumns shortens the blobs that payload does not have whole. It returns nil for a type that the schema lacks.
func decodeColumns(payload []byte) (columns []column) {
	headerSize, types := cutVarint(payload)
	if headerSize > uint64(len(payload)) || headerSize < uint64(len(payload)-len(types)) {
		return nil
	}
	values := payload[headerSize:]
	for types = types[:len(types)-len(values)]; len(types) > 0; {
		var serialType, size uint64
		var decoded column
		switch serialType, types = cutVarint(types); {
		case serialType >= 12 && serialType%2 == 0:
			size = min((serialType-12)/2, uint64(len(values)))
			decoded.blob = values[:size]
		case serialType == 8 || serialType == 9:
			decoded.integer = int64(serialType - 8)
		case serialType <= 4 && serialType <= uint64(len(values)): // A history's number or a row ID is positive.
			size = serialType
			for _, digit := range values[:size] {
				decoded.integer = decoded.integer<<8 | int64(digit)
			}
		default:
			return nil
		}
		columns, values = append(columns, decoded), values[size:]
	}
	return columns
}
