package storage

import (
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// maxRetainedBufferSize bounds the buffer that is kept between appends.
const maxRetainedBufferSize = 16 << 20

// activeSegment is the segment that receives records. It writes whole blocks, so each write
// repeats the bytes that precede it in its first block, and ends with zeros. The repeated
// bytes are those on the disk, so a torn write cannot change an earlier record.
type activeSegment struct {
	file      vfs.File
	header    segmentHeader
	endOffset int64
	// preallocatedSize is the size of the spare that the segment was made from, or
	// 0. A write beyond it grows the file, so its sync needs a journal commit.
	preallocatedSize int64
	// blocks has the file's bytes from the start of a block to endOffset. It includes all that are not written yet.
	blocks []byte
}

// extendBlocks advances endOffset by size, and returns the new bytes for the caller to fill.
func (a *activeSegment) extendBlocks(size int) []byte {
	start := len(a.blocks)
	if capacity := start + size + vfs.MaxBlockSize; capacity > cap(a.blocks) {
		a.blocks = append(vfs.AllocateBlocks(capacity+capacity/4), a.blocks...)
	}
	a.blocks, a.endOffset = a.blocks[:start+size], a.endOffset+int64(size)
	return a.blocks[start:]
}

// addRecord adds a record of size bytes, without writing it. encode fills in all but its header.
func (a *activeSegment) addRecord(size int, encode func(record []byte)) {
	offset := a.endOffset
	record := a.extendBlocks(size)
	encode(record)
	fillRecordHeader(record, a.header.Salt, offset)
}

// writeBlocks passes the blocks to write, and keeps only the last one if that is partial.
func (a *activeSegment) writeBlocks(write func(file vfs.File, blocks []byte, offset int64) error) error {
	size, blockSize := len(a.blocks), a.file.BlockSize()
	padded := a.blocks[:(size+blockSize-1)/blockSize*blockSize]
	clear(padded[size:])
	err := write(a.file, padded, a.endOffset-int64(size))
	partialBlock := a.blocks[size-size%blockSize:]
	if cap(a.blocks) > maxRetainedBufferSize {
		a.blocks = vfs.AllocateBlocks(blockSize)
	}
	a.blocks = append(a.blocks[:0], partialBlock...) // Guard REPEAT_PARTIAL_BLOCK
	return err
}

func writeWithoutSync(file vfs.File, blocks []byte, offset int64) error {
	_, err := file.WriteAt(blocks, offset)
	return err
}
