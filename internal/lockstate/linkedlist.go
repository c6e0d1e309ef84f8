package lockstate

import "iter"

// links makes a record an element of a circular doubly linked list. A list is
// the slot of its first element.
type links struct{ previous, next slot }

// listEditor returns, for writing, the links that one kind of list uses.
type listEditor func(slot) *links

func (edit listEditor) pushBack(first *slot, element slot) {
	if *first == 0 {
		*first, *edit(element) = element, links{element, element}
		return
	}
	head := edit(*first)
	*edit(element) = links{head.previous, *first}
	edit(head.previous).next = element
	head.previous = element
}

func (edit listEditor) moveToFront(first *slot, element slot) {
	edit.remove(first, element)
	edit.pushBack(first, element)
	*first = element
}

func (edit listEditor) remove(first *slot, element slot) {
	neighbors := *edit(element)
	if neighbors.next == element {
		*first = 0
		return
	}
	edit(neighbors.previous).next = neighbors.next
	edit(neighbors.next).previous = neighbors.previous
	if *first == element {
		*first = neighbors.next
	}
}

// iterateList yields the elements of a list that does not change meanwhile.
func iterateList(first slot, getNext func(slot) slot) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		for element := first; element != 0 && yield(element); {
			if element = getNext(element); element == first {
				return
			}
		}
	}
}
