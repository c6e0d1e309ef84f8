package vfs

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

const sectorSize = 512

type sector [sectorSize]byte

// contents is one version of a file. Sectors are immutable, so versions and
// clones share them. A nil sector is all zeros, as are the bytes beyond size.
type contents struct {
	sectors []*sector
	size    int
}

func (c *contents) getSector(index int) sector {
	if index >= len(c.sectors) || c.sectors[index] == nil {
		return sector{}
	}
	return *c.sectors[index]
}

// setSector ignores an index beyond the end of the file.
func (c *contents) setSector(index int, value sector) {
	switch {
	case index >= len(c.sectors):
	case value == sector{}:
		c.sectors[index] = nil
	default:
		c.sectors[index] = new(value)
	}
}

func (c *contents) setSize(size int) {
	sectorCount := (size + sectorSize - 1) / sectorSize
	c.sectors = append(c.sectors, make([]*sector, max(0, sectorCount-len(c.sectors)))...)[:sectorCount]
	if size < c.size {
		last := c.getSector(size / sectorSize)
		clear(last[size%sectorSize:])
		c.setSector(size/sectorSize, last)
	}
	c.size = size
}

func (c *contents) readAt(data []byte, offset int) (byteCount int) {
	for data = data[:max(0, min(len(data), c.size-offset))]; byteCount < len(data); {
		value := c.getSector((offset + byteCount) / sectorSize)
		byteCount += copy(data[byteCount:], value[(offset+byteCount)%sectorSize:])
	}
	return byteCount
}

func (c *contents) readAll() []byte {
	data := make([]byte, c.size)
	c.readAt(data, 0)
	return data
}

func (c *contents) clone() contents { return contents{slices.Clone(c.sectors), c.size} }

// fileState models a file's page cache (visible) and its blocks on disk (durable).
type fileState struct {
	visible, durable contents
	dirtySectors     []int
}

func (f *fileState) writeAt(data []byte, offset int) {
	for len(data) > 0 {
		f.visible.setSize(max(f.visible.size, offset+len(data)))
		index := offset / sectorSize
		value := f.visible.getSector(index)
		byteCount := copy(value[offset%sectorSize:], data)
		f.visible.setSector(index, value)
		f.dirtySectors = append(f.dirtySectors, index)
		data, offset = data[byteCount:], offset+byteCount
	}
}

// memoryHandle is an open file or a directory lock.
type memoryHandle struct {
	memory   *Memory
	node     *inode
	path     string
	epoch    int
	isClosed bool
}

func (m *Memory) newHandle(node *inode, path string) *memoryHandle {
	return &memoryHandle{memory: m, node: node, path: path, epoch: m.epoch}
}

func (h *memoryHandle) isOpen() bool { return !h.isClosed && h.epoch == h.memory.epoch }

// runOperation calls action if the handle is open, and returns the injected fault.
func (h *memoryHandle) runOperation(operation Operation, action func(hasFault bool)) error {
	return h.memory.runOperation(operation, h.path, func(fault error) error {
		if !h.isOpen() {
			return fs.ErrClosed
		}
		action(fault != nil)
		return fault
	})
}

func (h *memoryHandle) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	err = h.runOperation(OperationRead, func(bool) { byteCount = h.node.visible.readAt(data, int(offset)) })
	if err == nil && byteCount < len(data) {
		err = io.EOF
	}
	return byteCount, err
}

func (h *memoryHandle) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = h.runOperation(OperationWrite, func(hasFault bool) {
		if byteCount = len(data); hasFault {
			byteCount /= 2
		}
		h.node.writeAt(data[:byteCount], int(offset))
	})
	return byteCount, err
}

func (h *memoryHandle) Truncate(size int64) error {
	return h.runOperation(OperationTruncate, func(hasFault bool) {
		if hasFault {
			return
		}
		for index := int(size / sectorSize); index < len(h.node.visible.sectors); index++ {
			h.node.dirtySectors = append(h.node.dirtySectors, index)
		}
		h.node.visible.setSize(int(size))
	})
}

func (h *memoryHandle) Sync() error {
	return h.runOperation(OperationSync, func(hasFault bool) {
		file := &h.node.fileState
		if !hasFault {
			file.durable.setSize(file.visible.size)
			for _, index := range file.dirtySectors {
				if index < len(file.visible.sectors) {
					file.durable.sectors[index] = file.visible.sectors[index]
				}
			}
		}
		file.dirtySectors = file.dirtySectors[:0]
	})
}

func (h *memoryHandle) BlockSize() int { return h.memory.BlockSize }

func (h *memoryHandle) WriteBlocks(data []byte, offset int64) error {
	if (uintptr(offset)|uintptr(len(data))|getAddress(data))%uintptr(h.BlockSize()) != 0 {
		return &fs.PathError{Op: string(OperationWrite), Path: h.path, Err: syscall.EINVAL}
	}
	return writeAndSync(h, data, offset)
}

func (h *memoryHandle) Close() error {
	h.memory.mutex.Lock()
	defer h.memory.mutex.Unlock()
	if !h.isOpen() {
		return fs.ErrClosed
	}
	h.isClosed = true
	delete(h.memory.locked, h.node)
	return nil
}
