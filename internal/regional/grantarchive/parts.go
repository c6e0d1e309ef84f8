package grantarchive

// A segment is divided into parts by the hashes of its names, so that the history of one lock needs one small part of each.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// recordsPerPart makes a part fill a few pages, and take about 30 µs to decode.
const recordsPerPart = 512

// segmentCopyNumber follows the number of every part.
const segmentCopyNumber = math.MaxUint32

func selectPart(segment *peerpb.GrantSegment, name []byte) uint32 {
	// A CRC is linear, so the multiplication mixes it before the range is reduced.
	return uint32(uint64(crc32.Checksum(name, checksumTable)*0x9E3779B1) * uint64(segment.PartCount) >> 32)
}

func encodePartKey(segment *peerpb.GrantSegment, number uint32) []byte {
	return encodeKey(partKind, segment.Block.Last, binary.BigEndian.AppendUint32(nil, number))
}

// segmentBuilder has the buffers that successive writes reuse.
type segmentBuilder struct {
	records    []grantlog.Record
	parts      [][]byte
	compressed []byte
	// starts has the indexes in records of the starts, whose tokens rise.
	starts []start
}

type start struct {
	token int64
	index int
}

// joinRecords appends the records of block to b.records, with each end joined to its start if that is there.
func (b *segmentBuilder) joinRecords(block *peerpb.GrantBlock) error {
	var record grantlog.Record
	decoder := grantlog.Decoder{Data: block.Records, Base: grantlog.GetBase(block)}
	for decoder.ReadRecord(&record) {
		if record.HasStart {
			b.addStart(&record)
		} else if started := b.findStart(&record); started != nil {
			started.SetEnd(&record)
		} else {
			b.records = append(b.records, record)
		}
	}
	return decoder.Err
}

func (b *segmentBuilder) addStart(record *grantlog.Record) {
	b.starts, b.records = append(b.starts, start{record.Token, len(b.records)}), append(b.records, *record)
}

// findStart searches backward in growing steps, because most grants are short.
func (b *segmentBuilder) findStart(end *grantlog.Record) *grantlog.Record {
	low, high := len(b.starts), len(b.starts)
	for step := 8; low > 0 && b.starts[low-1].token >= end.Token; step *= 4 {
		low, high = max(low-step, 0), low
	}
	for low < high {
		if middle := (low + high) / 2; b.starts[middle].token < end.Token {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for ; low < len(b.starts) && b.starts[low].token == end.Token; low++ {
		if candidate := &b.records[b.starts[low].index]; isSameGrant(candidate, end) {
			return candidate
		}
	}
	return nil
}

// putParts stores records as the parts of segment, and sets its sizes.
func (b *segmentBuilder) putParts(h *history, segment *peerpb.GrantSegment, records []grantlog.Record) {
	segment.PartCount = uint32((len(records) + recordsPerPart - 1) / recordsPerPart)
	for len(b.parts) < int(segment.PartCount) {
		b.parts = append(b.parts, nil)
	}
	base := grantlog.GetBase(segment.Block)
	for i := range records {
		part := &b.parts[selectPart(segment, records[i].Name)]
		*part = grantlog.AppendRecord(*part, base, &records[i])
	}
	for number, part := range b.parts[:segment.PartCount] {
		b.compressed = s2.Encode(b.compressed[:cap(b.compressed)], part)
		segment.RawSize += uint64(len(part))
		segment.PartsChecksum = crc32.Update(segment.PartsChecksum, checksumTable, b.compressed)
		segment.StoredSize += h.putValue(encodePartKey(segment, uint32(number)), b.compressed)
		if b.parts[number] = part[:0]; cap(part) > grantlog.MaxBlockSize/16 { // A busy lock selects another part in each segment.
			b.parts[number] = nil
		}
	}
}

// putSegmentCopy makes the parts of segment readable without any other table. A page above the leaves of the entries has segments too.
func (h *history) putSegmentCopy(segment *peerpb.GrantSegment) {
	h.putValue(encodePartKey(segment, segmentCopyNumber), append(protowire.AppendBytes(nil, h.encodedID), protocol.Marshal(segment)...))
}

// readPart calls visit with each record of a part, which it overwrites with the next. The texts stay valid.
func (h *history) readPart(segment *peerpb.GrantSegment, number uint32, visit func(*grantlog.Record)) {
	compressed := h.getValue(encodePartKey(segment, number))
	if compressed == nil {
		h.recordCorruption(errors.New("a part of a segment is missing"))
		return
	}
	h.recordCorruption(decodePart(segment, compressed, visit))
}

func decodePart(segment *peerpb.GrantSegment, compressed []byte, visit func(*grantlog.Record)) error {
	data, err := s2.Decode(nil, compressed)
	var record grantlog.Record
	decoder := grantlog.Decoder{Data: data, Base: grantlog.GetBase(segment.Block)}
	for decoder.ReadRecord(&record) {
		visit(&record)
	}
	return errors.Join(err, decoder.Err)
}

func (h *history) readSegment(segment *peerpb.GrantSegment, visit func(*grantlog.Record)) {
	for number := range segment.PartCount {
		h.readPart(segment, number, visit)
	}
}

func (h *history) listRecords(segment *peerpb.GrantSegment) (records []grantlog.Record) {
	h.readSegment(segment, func(record *grantlog.Record) { records = append(records, *record) })
	return records
}

// deleteSegment leaves the spans as they are.
func (h *history) deleteSegment(segment *peerpb.GrantSegment) {
	for number := range segment.PartCount {
		h.deleteEntry(h.number, encodePartKey(segment, number))
	}
	h.deleteEntry(h.number, encodePartKey(segment, segmentCopyNumber))
	h.deleteEntry(h.number, encodeKey(segmentKind, segment.Block.Last, nil))
	h.Size -= segment.StoredSize
}

// clipRecords keeps the events of records in the range of block.
func clipRecords(records []grantlog.Record, block *peerpb.GrantBlock) (clipped []grantlog.Record) {
	for _, record := range records {
		record.HasStart = record.HasStart && block.After < record.Token && record.Token <= block.Last
		if record.EndRevision <= block.After || record.EndRevision > block.Last {
			record.SetEnd(&grantlog.Record{})
		}
		if record.HasStart || record.EndRevision != 0 {
			clipped = append(clipped, record)
		}
	}
	return clipped
}
