package clientcore

// A call can be in two lists at once: one of the core's, and one of its namespace session's
// or, for a watch, the watchMonitor's.
const (
	coreLink = iota
	namespaceSessionLink
	linkCount
)

type link struct {
	list           *callList
	previous, next *call
}

// callList is an intrusive doubly linked list, so membership allocates nothing.
type callList struct {
	head, tail *call
	length     int
	// linkIndex selects the element of call.links that this list uses.
	linkIndex int
}

// moveToBack appends element, after removing it from any list that uses the same link.
func (l *callList) moveToBack(element *call) {
	element.unlink(l.linkIndex)
	element.links[l.linkIndex] = link{list: l, previous: l.tail}
	if l.tail == nil {
		l.head = element
	} else {
		l.tail.links[l.linkIndex].next = element
	}
	l.tail = element
	l.length++
}

// collect returns a copy of the list, which stays valid while the list changes.
func (l *callList) collect() []*call {
	calls := make([]*call, 0, l.length)
	for element := l.head; element != nil; element = element.links[l.linkIndex].next {
		calls = append(calls, element)
	}
	return calls
}

// unlink removes c from the list that uses linkIndex, if it is in one.
func (c *call) unlink(linkIndex int) {
	old := c.links[linkIndex]
	if old.list == nil {
		return
	}
	if old.previous == nil {
		old.list.head = old.next
	} else {
		old.previous.links[linkIndex].next = old.next
	}
	if old.next == nil {
		old.list.tail = old.previous
	} else {
		old.next.links[linkIndex].previous = old.previous
	}
	old.list.length--
	c.links[linkIndex] = link{}
}

// callHeap implements heap.Interface, ordered by dueAt.
type callHeap []*call

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = int32(i), int32(j)
}

func (h *callHeap) Push(value any) {
	element := value.(*call)
	element.heapIndex, element.isDelayed = int32(len(*h)), true
	*h = append(*h, element)
}

func (h *callHeap) Pop() any {
	lastIndex := len(*h) - 1
	element := (*h)[lastIndex]
	element.isDelayed = false
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return element
}
