package routing

// indexedSet is an unordered set with deterministic iteration, whose elements store
// their own index. An element is in at most one set.
type indexedSet[T interface{ getIndex() *int }] []T

// setIndex is embedded in the elements of an indexedSet.
type setIndex struct{ index int }

func (i *setIndex) getIndex() *int { return &i.index }

func (s *indexedSet[T]) add(element T) {
	*element.getIndex(), *s = len(*s), append(*s, element)
}

func (s *indexedSet[T]) remove(element T) {
	index, lastIndex := *element.getIndex(), len(*s)-1
	moved := (*s)[lastIndex]
	(*s)[index], *moved.getIndex() = moved, index
	clear((*s)[lastIndex:])
	*s = (*s)[:lastIndex]
}
