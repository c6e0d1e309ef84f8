package lockstate

// cell holds part of a byte string. A byte string is the slot of its first
// cell, or 0 if it is empty.
type cell struct {
	next cellSlot
	size uint8
	data [59]byte
}

// lockName keeps a typical name inside its lock record, and the rest in cells.
type lockName struct {
	overflow cellSlot
	size     uint8
	prefix   [27]byte
}

func storeBytes[T string | []byte](cells *slab[cell], data T) (first cellSlot) {
	for link := &first; len(data) > 0; {
		index, record := cells.allocate()
		record.size = uint8(copy(record.data[:], data))
		*link = index
		link, data = &record.next, data[record.size:]
	}
	return first
}

func freeBytes(cells *slab[cell], first cellSlot) {
	for first != 0 {
		next := cells.get(first).next
		cells.free(first)
		first = next
	}
}

func countBytes(cells pages[cell], first cellSlot) (size int) {
	for ; first != 0; first = cells.get(first).next {
		size += int(cells.get(first).size)
	}
	return size
}

func appendBytes(buffer []byte, cells pages[cell], first cellSlot) []byte {
	for first != 0 {
		record := cells.get(first)
		buffer, first = append(buffer, record.data[:record.size]...), record.next
	}
	return buffer
}

func equalsBytes(cells pages[cell], first cellSlot, text string) bool {
	for first != 0 {
		record := cells.get(first)
		if len(text) < int(record.size) || text[:record.size] != string(record.data[:record.size]) {
			return false
		}
		text, first = text[record.size:], record.next
	}
	return text == ""
}

func (n *lockName) store(cells *slab[cell], text string) {
	n.size = uint8(copy(n.prefix[:], text))
	n.overflow = storeBytes(cells, text[n.size:])
}

func (n *lockName) appendTo(buffer []byte, cells pages[cell]) []byte {
	return appendBytes(append(buffer, n.prefix[:n.size]...), cells, n.overflow)
}

func (n *lockName) equals(cells pages[cell], text string) bool {
	return len(text) >= int(n.size) && text[:n.size] == string(n.prefix[:n.size]) && equalsBytes(cells, n.overflow, text[n.size:])
}
