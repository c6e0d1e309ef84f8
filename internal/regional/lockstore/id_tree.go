package lockstore

// The ranges of a session form a treap that is ordered by their last ID. Its priorities are
// a hash with a random seed, so a client cannot choose its shape. No result depends on the shape.

// idRange is an inclusive range of used acquire IDs.
type idRange struct {
	first, last   uint64
	lower, higher idRangeSlot
	// links orders the session's ranges from the least to the most recently recorded.
	links Links[idRange]
}

type idRangeSlot = Slot[idRange]

func getIDRangePriority(index idRangeSlot) uint32 { return HashSessionID(uint64(index)) }

func (r *idRange) getSubtree(last uint64) *idRangeSlot {
	if last < r.last {
		return &r.lower
	}
	return &r.higher
}

// findIDRange returns the lowest range that ends at or above acquireID, or 0.
func (t *Store) findIDRange(root idRangeSlot, acquireID uint64) (found idRangeSlot) {
	for root != 0 {
		if record := t.idRanges.Get(root); record.last < acquireID {
			root = record.higher
		} else {
			found, root = root, record.lower
		}
	}
	return found
}

// insertIntoIDTree splits the subtree that the new range replaces into its two subtrees.
func (t *Store) insertIntoIDTree(link *idRangeSlot, index idRangeSlot) {
	inserted, priority := t.idRanges.Edit(index), getIDRangePriority(index)
	for *link != 0 && getIDRangePriority(*link) > priority {
		link = t.idRanges.Edit(*link).getSubtree(inserted.last)
	}
	lower, higher := &inserted.lower, &inserted.higher
	for rest := *link; rest != 0; {
		if record := t.idRanges.Edit(rest); record.last < inserted.last {
			*lower = rest
			lower, rest = &record.higher, record.higher
		} else {
			*higher = rest
			higher, rest = &record.lower, record.lower
		}
	}
	*link, *lower, *higher = index, 0, 0
}

// removeFromIDTree replaces the range by the merge of its two subtrees.
func (t *Store) removeFromIDTree(link *idRangeSlot, index idRangeSlot) {
	removed := *t.idRanges.Get(index)
	for *link != index {
		link = t.idRanges.Edit(*link).getSubtree(removed.last)
	}
	lower, higher := removed.lower, removed.higher
	for lower != 0 && higher != 0 {
		if getIDRangePriority(lower) > getIDRangePriority(higher) {
			*link = lower
			link = &t.idRanges.Edit(lower).higher
			lower = *link
		} else {
			*link = higher
			link = &t.idRanges.Edit(higher).lower
			higher = *link
		}
	}
	*link = max(lower, higher)
}
