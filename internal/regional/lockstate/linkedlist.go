package lockstate

import "iter"

// links makes a record an element of a circular doubly linked list. A list is
// the slot of its first element.
type links[T any] struct{ previous, next slot[T] }

// listEditor returns, for writing, the links that one kind of list uses.
type listEditor[T any] func(slot[T]) *links[T]

func (edit listEditor[T]) pushBack(first *slot[T], element slot[T]) {
	if *first == 0 {
		*first, *edit(element) = element, links[T]{element, element}
		return
	}
	head := edit(*first)
	*edit(element) = links[T]{head.previous, *first}
	edit(head.previous).next = element
	head.previous = element
}

func (edit listEditor[T]) moveToFront(first *slot[T], element slot[T]) {
	edit.remove(first, element)
	edit.pushBack(first, element)
	*first = element
}

func (edit listEditor[T]) remove(first *slot[T], element slot[T]) {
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
func iterateList[T any](first slot[T], getNext func(slot[T]) slot[T]) iter.Seq[slot[T]] {
	return func(yield func(slot[T]) bool) {
		for element := first; element != 0 && yield(element); {
			if element = getNext(element); element == first {
				return
			}
		}
	}
}
