package storage

import (
	"fmt"
	"hash/crc32"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// recordHeaderSize covers the salt, the payload length and the checksum.
	recordHeaderSize = 8 + 4 + checksumSize
	// payloadPrefixSize covers the hard state and the snapshot index.
	payloadPrefixSize = 5 * 8
	// entryHeaderSize covers the term, the index, the type and the data length.
	entryHeaderSize = 8 + 8 + 4 + 4
	// maxRecordSize bounds one Append, and keeps lengths within 32 bits.
	maxRecordSize = 2 << 30
)

// encodeRecord overwrites buffer with a record whose header is left for
// fillRecordHeader.
func encodeRecord(buffer []byte, state HardState, snapshotIndex raftlog.Index, entries []*peerpb.RaftEntry) []byte {
	var header [recordHeaderSize]byte
	buffer = append(buffer[:0], header[:]...)
	for _, field := range [...]uint64{state.MemberID, uint64(state.Term), state.Vote, uint64(state.Commit), uint64(snapshotIndex)} {
		buffer = byteOrder.AppendUint64(buffer, field)
	}
	for _, entry := range entries {
		buffer = byteOrder.AppendUint64(buffer, entry.Term)
		buffer = byteOrder.AppendUint64(buffer, entry.Index)
		buffer = byteOrder.AppendUint32(buffer, uint32(entry.Type))
		buffer = byteOrder.AppendUint32(buffer, uint32(len(entry.Data)))
		buffer = append(buffer, entry.Data...)
	}
	return buffer
}

// computeRecordChecksum covers the offset too, so a misdirected write is invalid.
func computeRecordChecksum(record []byte, offset int64) uint32 {
	checksum := crc32.Update(uint32(offset), castagnoli, record[:recordHeaderSize-checksumSize])
	return crc32.Update(checksum, castagnoli, record[recordHeaderSize:])
}

func fillRecordHeader(record []byte, salt uint64, offset int64) {
	byteOrder.PutUint64(record, salt)
	byteOrder.PutUint32(record[8:], uint32(len(record)-recordHeaderSize))
	byteOrder.PutUint32(record[12:], computeRecordChecksum(record, offset))
}

// readRecord returns the valid record at offset, with its header, or nil.
func readRecord(file []byte, salt uint64, offset int64) []byte {
	rest := file[offset:]
	if len(rest) < recordHeaderSize || byteOrder.Uint64(rest) != salt {
		return nil
	}
	size := recordHeaderSize + int64(byteOrder.Uint32(rest[8:]))
	if size > int64(len(rest)) || computeRecordChecksum(rest[:size], offset) != byteOrder.Uint32(rest[12:]) {
		return nil
	}
	return rest[:size]
}

func (r *Recovered) getLastIndex() raftlog.Index {
	return r.Snapshot.Index + raftlog.Index(len(r.Entries))
}

// applyPayload replays one Append, and returns its highest entry index. payload is at offset of the segment with sequence.
func (r *Recovered) applyPayload(payload []byte, sequence uint64, offset int64) (maxIndex raftlog.Index, err error) {
	if len(payload) < payloadPrefixSize {
		return 0, fmt.Errorf("payload has %d bytes, expected at least %d", len(payload), payloadPrefixSize)
	}
	r.HardState = HardState{
		MemberID: byteOrder.Uint64(payload),
		Term:     raftlog.Term(byteOrder.Uint64(payload[8:])),
		Vote:     byteOrder.Uint64(payload[16:]),
		Commit:   raftlog.Index(byteOrder.Uint64(payload[24:])),
	}
	if required := raftlog.Index(byteOrder.Uint64(payload[32:])); required > r.Snapshot.Index {
		return 0, fmt.Errorf("snapshot is missing or stale: its index is %d, expected at least %d", r.Snapshot.Index, required)
	}
	for rest := payload[payloadPrefixSize:]; len(rest) > 0; {
		if len(rest) < entryHeaderSize || int(byteOrder.Uint32(rest[20:])) > len(rest)-entryHeaderSize {
			return 0, fmt.Errorf("entry exceeds the remaining %d bytes", len(rest))
		}
		index, size := raftlog.Index(byteOrder.Uint64(rest[8:])), entryHeaderSize+int(byteOrder.Uint32(rest[20:]))
		switch {
		case index <= r.Snapshot.Index:
			// The snapshot covers this entry, but it still replaced all later ones.
			r.Entries, r.Locations = nil, nil
		case index-1 > r.getLastIndex():
			return 0, fmt.Errorf("entry index %d leaves a gap after index %d", index, r.getLastIndex())
		default:
			r.Entries = append(r.Entries[:index-1-r.Snapshot.Index], &peerpb.RaftEntry{
				Term:  byteOrder.Uint64(rest),
				Index: uint64(index),
				Type:  int32(byteOrder.Uint32(rest[16:])),
				// A copy, so that one entry does not keep a whole segment in memory.
				Data: append([]byte(nil), rest[entryHeaderSize:size]...),
			})
			r.Locations = append(r.Locations[:len(r.Entries)-1], EntryLocation{
				Term: raftlog.Term(byteOrder.Uint64(rest)), Size: uint32(size - entryHeaderSize),
				sequence: sequence, offset: offset + int64(len(payload)-len(rest)+entryHeaderSize),
			})
		}
		maxIndex, rest = max(maxIndex, index), rest[size:]
	}
	return maxIndex, nil
}
