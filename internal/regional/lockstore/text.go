package lockstore

// cell holds part of a byte string. A byte string is the slot of its first
// cell, or 0 if it is empty.
type cell struct {
	next CellSlot
	size uint8
	data [59]byte
}

// lockName keeps a typical name inside its lock record, and the rest in cells.
type lockName struct {
	overflow CellSlot
	Size     uint8
	prefix   [27]byte
}

// StoreBytes returns a new byte string with the content of data.
func StoreBytes[T string | []byte](cells *slab[cell], data T) (first CellSlot) {
	for link := &first; len(data) > 0; {
		index, record := cells.Allocate()
		record.size = uint8(copy(record.data[:], data))
		*link = index
		link, data = &record.next, data[record.size:]
	}
	return first
}

func freeBytes(cells *slab[cell], first CellSlot) {
	for first != 0 {
		next := cells.Get(first).next
		cells.Free(first)
		first = next
	}
}

func countBytes(cells Pages[cell], first CellSlot) (size int) {
	for ; first != 0; first = cells.Get(first).next {
		size += int(cells.Get(first).size)
	}
	return size
}

// AppendBytes appends the byte string at first to buffer.
func AppendBytes(buffer []byte, cells Pages[cell], first CellSlot) []byte {
	for first != 0 {
		record := cells.Get(first)
		buffer, first = append(buffer, record.data[:record.size]...), record.next
	}
	return buffer
}

// EqualsBytes reports whether the byte string at first equals text.
func EqualsBytes(cells Pages[cell], first CellSlot, text string) bool {
	for first != 0 {
		record := cells.Get(first)
		if len(text) < int(record.size) || text[:record.size] != string(record.data[:record.size]) {
			return false
		}
		text, first = text[record.size:], record.next
	}
	return text == ""
}

func (n *lockName) store(cells *slab[cell], text string) {
	n.Size = uint8(copy(n.prefix[:], text))
	n.overflow = StoreBytes(cells, text[n.Size:])
}

func (n *lockName) appendTo(buffer []byte, cells Pages[cell]) []byte {
	return AppendBytes(append(buffer, n.prefix[:n.Size]...), cells, n.overflow)
}

func (n *lockName) equals(cells Pages[cell], text string) bool {
	return len(text) >= int(n.Size) && text[:n.Size] == string(n.prefix[:n.Size]) && EqualsBytes(cells, n.overflow, text[n.Size:])
}
