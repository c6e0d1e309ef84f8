package lockstore

import "iter"

// Links makes a record an element of a circular doubly linked list. A list is
// the slot of its first element.
type Links[T any] struct{ Previous, Next Slot[T] }

// listEditor returns, for writing, the links that one kind of list uses.
type listEditor[T any] func(Slot[T]) *Links[T]

func (edit listEditor[T]) PushBack(first *Slot[T], element Slot[T]) {
	if *first == 0 {
		*first, *edit(element) = element, Links[T]{element, element}
		return
	}
	head := edit(*first)
	*edit(element) = Links[T]{head.Previous, *first}
	edit(head.Previous).Next = element
	head.Previous = element
}

func (edit listEditor[T]) MoveToFront(first *Slot[T], element Slot[T]) {
	edit.Remove(first, element)
	edit.PushBack(first, element)
	*first = element
}

func (edit listEditor[T]) Remove(first *Slot[T], element Slot[T]) {
	neighbors := *edit(element)
	if neighbors.Next == element {
		*first = 0
		return
	}
	edit(neighbors.Previous).Next = neighbors.Next
	edit(neighbors.Next).Previous = neighbors.Previous
	if *first == element {
		*first = neighbors.Next
	}
}

// IterateList yields the elements of a list that does not change meanwhile.
func IterateList[T any](first Slot[T], getNext func(Slot[T]) Slot[T]) iter.Seq[Slot[T]] {
	return func(yield func(Slot[T]) bool) {
		for element := first; element != 0 && yield(element); {
			if element = getNext(element); element == first {
				return
			}
		}
	}
}

// InsertBefore adds element to a list, ahead of successor.
func (edit listEditor[T]) InsertBefore(first *Slot[T], element, successor Slot[T]) {
	head := successor
	if edit.PushBack(&head, element); *first == successor {
		*first = element
	}
}

// InsertAfter adds element to a list, behind predecessor, or at the front if that is 0.
func (edit listEditor[T]) InsertAfter(first *Slot[T], element, predecessor Slot[T]) {
	if predecessor == 0 {
		edit.PushBack(first, element)
		*first = element
		return
	}
	successor := edit(predecessor).Next
	edit.PushBack(&successor, element)
}
