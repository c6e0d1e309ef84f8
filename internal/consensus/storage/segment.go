package storage

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

const segmentSuffix = ".log"

// segmentInfo describes a segment that recovery needs.
type segmentInfo struct {
	sequence uint64
	// startOffset skips the records that InstallSnapshot replaced. 0 skips none.
	startOffset int64
	fileSize    int64
	// maxIndex is the highest entry index from startOffset on, replaced or not.
	maxIndex raftlog.Index
}

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%016x%s", sequence, segmentSuffix)
}

func parseSegmentName(name string) (sequence uint64, isSegment bool) {
	sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return sequence, err == nil && name == formatSegmentName(sequence)
}

// replayedSegment is the result of reading one segment.
type replayedSegment struct {
	header   segmentHeader
	maxIndex raftlog.Index
	// contents is the whole file.
	contents []byte
	// lastRecord ends at endOffset. It is nil if no record was replayed.
	lastRecord []byte
	endOffset  int64
	// isSealed reports that a later segment was durably created.
	isSealed bool
}

// replaySegment applies the records of file from startOffset on.
func (r *Recovered) replaySegment(file []byte, identity Identity, startOffset int64) (replayedSegment, error) {
	header, headerSize, err := decodeHeader[segmentHeader](file, segmentMagic, identity)
	if err != nil {
		return replayedSegment{}, err
	}
	segment := replayedSegment{header: header, contents: file, endOffset: max(headerSize, startOffset)}
	if startOffset > int64(len(file)) {
		return segment, fmt.Errorf("%w: file has %d bytes, expected at least %d", ErrCorrupt, len(file), startOffset)
	}
	for {
		record := readRecord(file, header.Salt, segment.endOffset)
		if len(record) <= recordHeaderSize {
			segment.isSealed = record != nil
			break
		}
		maxIndex, err := r.applyPayload(record[recordHeaderSize:], header.Sequence, segment.endOffset+recordHeaderSize)
		if err != nil {
			return segment, fmt.Errorf("%w: record at offset %d: %w", ErrCorrupt, segment.endOffset, err)
		}
		segment.maxIndex = max(segment.maxIndex, maxIndex)
		segment.lastRecord = record
		segment.endOffset += int64(len(record))
	}
	// A record is written only once its predecessor is durable. So the salt of a
	// later record, even of a damaged one, proves that this is not a torn write.
	if tail := file[segment.endOffset:]; len(tail) > 0 && bytes.Contains(tail[1:], byteOrder.AppendUint64(nil, header.Salt)) {
		return segment, fmt.Errorf("%w: record at offset %d is invalid and is not the last", ErrCorrupt, segment.endOffset)
	}
	return segment, nil
}
