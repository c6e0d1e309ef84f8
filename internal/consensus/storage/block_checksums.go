package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

const checksumBlockSize = 16 << 10

// blockChecksums has a checksum for each block of a snapshot's data. The file's
// trailer covers only the whole, so it cannot verify a chunk before that is sent.
type blockChecksums struct {
	size      int64
	checksums []uint32
}

func (b *blockChecksums) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if b.size%checksumBlockSize == 0 {
			b.checksums = append(b.checksums, 0)
		}
		size, last := min(len(remaining), int(checksumBlockSize-b.size%checksumBlockSize)), &b.checksums[len(b.checksums)-1]
		*last = crc32.Update(*last, castagnoli, remaining[:size])
		b.size, remaining = b.size+int64(size), remaining[size:]
	}
	return len(data), nil
}

// readVerified returns the bytes [start, end) of data, or ErrCorrupt if a block that overlaps them has changed.
func (b *blockChecksums) readVerified(data io.ReaderAt, start, end int64) ([]byte, error) {
	alignedStart := start - start%checksumBlockSize
	buffer := make([]byte, min((end+checksumBlockSize-1)/checksumBlockSize*checksumBlockSize, b.size)-alignedStart)
	if _, err := data.ReadAt(buffer, alignedStart); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	offset := alignedStart
	for block := range slices.Chunk(buffer, checksumBlockSize) {
		if crc32.Checksum(block, castagnoli) != b.checksums[offset/checksumBlockSize] {
			return nil, fmt.Errorf("%w: checksum mismatch in the snapshot's data at offset %d", ErrCorrupt, offset)
		}
		offset += checksumBlockSize
	}
	return buffer[start-alignedStart : end-alignedStart], nil
}
