package grantarchive

// Format 1 is a bbolt file. That library maps the file into memory and trusts its pages, so a damaged or stalled
// one could stop the process. This reader uses system calls, checks each page, and skips those that are damaged.

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"io"
)

const (
	boltMagic = 0xED0CDAED
	// A page header, an element and the header of a bucket have the same size.
	boltHeaderSize = 16
	// boltMetaSize excludes the checksum.
	boltMetaSize         = 56
	boltBranch, boltLeaf = 1, 2
	minBoltPageSize      = 4 << 10
	maxBoltPageSize      = 64 << 10
	maxBoltNodeSize      = 256 << 20
	maxBoltDepth         = 16
)

// boltOrder is that of every supported processor.
var boltOrder = binary.LittleEndian

type boltReader struct {
	file               io.ReaderAt
	fileSize, pageSize uint64
	// isDamaged is set once anything was skipped. ioErr is the last failure to read.
	isDamaged bool
	ioErr     error
	// finishLeaf, if set, gets each leaf that visitBucket has passed. The keys are nil at the edges of a bucket.
	finishLeaf func(page, firstKey, endKey []byte)
}

// boltElement has the ID of a child page as its value if it is from a branch.
type boltElement struct{ key, value []byte }

// readBytes returns nil for a range outside the file.
func (r *boltReader) readBytes(offset, size uint64) []byte {
	if offset > r.fileSize || size > min(r.fileSize-offset, maxBoltNodeSize) {
		return nil
	}
	data := make([]byte, size)
	if _, err := r.file.ReadAt(data, int64(offset)); err != nil {
		r.ioErr = err
		return nil
	}
	return data
}

// readRootBucket sets the page size. It returns the bucket of the latest intact meta page, or nil.
func (r *boltReader) readRootBucket() (bucket []byte) {
	var latestTransaction uint64
	for offset := uint64(0); offset <= maxBoltPageSize; offset = max(2*offset, minBoltPageSize) {
		meta, checksum := r.readBytes(offset+boltHeaderSize, boltMetaSize+8), fnv.New64a()
		if meta == nil || boltOrder.Uint32(meta) != boltMagic {
			continue
		}
		checksum.Write(meta[:boltMetaSize])
		pageSize, transaction := uint64(boltOrder.Uint32(meta[8:])), boltOrder.Uint64(meta[48:])
		if checksum.Sum64() == boltOrder.Uint64(meta[boltMetaSize:]) && pageSize >= minBoltPageSize &&
			(offset == 0 || offset == pageSize) && transaction >= latestTransaction {
			r.pageSize, latestTransaction, bucket = pageSize, transaction, meta[16:32]
		}
	}
	return bucket
}

// readPage returns nil unless the page has id, and room for its elements.
func (r *boltReader) readPage(id uint64) []byte {
	if id >= r.fileSize/r.pageSize {
		return nil
	}
	page := r.readBytes(id*r.pageSize, r.pageSize)
	if page == nil || boltOrder.Uint64(page) != id {
		return nil
	}
	// The elements and the count of overflow pages must agree on the size, so that neither alone causes a large allocation.
	count, maxSize := uint64(boltOrder.Uint16(page[10:])), (uint64(boltOrder.Uint32(page[12:]))+1)*r.pageSize
	for range 2 {
		size := (count + 1) * boltHeaderSize
		if count > 0 && size <= uint64(len(page)) {
			_, _, size = locateElement(page, count-1)
		}
		if size > maxSize {
			return nil
		} else if size > uint64(len(page)) {
			page = r.readBytes(id*r.pageSize, size)
		}
	}
	return page
}

// locateElement returns offsets in page.
func locateElement(page []byte, index uint64) (keyStart, keyEnd, valueEnd uint64) {
	offset := (index + 1) * boltHeaderSize
	getField := func(number uint64) uint64 { return uint64(boltOrder.Uint32(page[offset+4*number:])) }
	if boltOrder.Uint16(page[8:]) == boltBranch {
		keyStart = offset + getField(0)
		return keyStart, keyStart + getField(1), keyStart + getField(1)
	}
	keyStart = offset + getField(1)
	return keyStart, keyStart + getField(2), keyStart + getField(2) + getField(3)
}

// decodePage requires keys that rise from firstKey, and precede endKey. Either may be nil. No two
// pages then cover the same keys, so a cycle or a link to a page of another bucket is damage.
func decodePage(page, firstKey, endKey []byte) (elements []boltElement, isBranch, isValid bool) {
	if len(page) < boltHeaderSize {
		return nil, false, false
	}
	kind, count := boltOrder.Uint16(page[8:]), uint64(boltOrder.Uint16(page[10:]))
	if kind != boltBranch && kind != boltLeaf || (count+1)*boltHeaderSize > uint64(len(page)) {
		return nil, false, false
	}
	var previousKey []byte
	for index := range count {
		keyStart, keyEnd, valueEnd := locateElement(page, index)
		if valueEnd > uint64(len(page)) {
			return nil, false, false
		}
		element := boltElement{page[keyStart:keyEnd], page[keyEnd:valueEnd]}
		if bytes.Compare(previousKey, element.key) >= 0 || endKey != nil && bytes.Compare(element.key, endKey) >= 0 ||
			index == 0 && firstKey != nil && !bytes.Equal(element.key, firstKey) {
			return nil, false, false
		}
		if kind == boltBranch {
			element.value = page[(index+1)*boltHeaderSize+8:][:8]
		}
		elements, previousKey = append(elements, element), element.key
	}
	return elements, kind == boltBranch, true
}

// visitBucket calls visit for the elements from startKey on, until that returns false. It then returns false too.
// Unless startKey is nil, it reads no page whose keys all have a higher first byte, because that may be a hole.
func (r *boltReader) visitBucket(bucket, startKey []byte, visit func(boltElement) bool) bool {
	var visitPage func(page, firstKey, endKey []byte, depth int) bool
	visitPage = func(page, firstKey, endKey []byte, depth int) bool {
		elements, isBranch, isValid := decodePage(page, firstKey, endKey)
		if !isValid || depth > maxBoltDepth { // Guard LEGACY_PAGE_CHECKS.
			r.isDamaged = true
			return true
		}
		for i, element := range elements {
			nextKey := endKey
			if i+1 < len(elements) {
				nextKey = elements[i+1].key
			}
			switch {
			case !isBranch:
				if bytes.Compare(element.key, startKey) >= 0 && !visit(element) {
					return false
				}
			case startKey != nil && element.key[0] > startKey[0]:
				return true
			case nextKey == nil || bytes.Compare(nextKey, startKey) > 0:
				if !visitPage(r.readPage(boltOrder.Uint64(element.value)), element.key, nextKey, depth+1) {
					return false
				}
			}
		}
		if !isBranch && r.finishLeaf != nil {
			r.finishLeaf(page, firstKey, endKey)
		}
		return true
	}
	var root []byte
	if len(bucket) >= boltHeaderSize {
		if root = bucket[boltHeaderSize:]; boltOrder.Uint64(bucket) != 0 { // Otherwise the page is inline.
			root = r.readPage(boltOrder.Uint64(bucket))
		}
	}
	return visitPage(root, nil, nil, 0)
}
