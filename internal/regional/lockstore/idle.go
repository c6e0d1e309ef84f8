package lockstore

// IsEmpty reports whether no slab has a record.
func (t *Store) IsEmpty() bool {
	return t.Sessions.GetCount()+t.Locks.GetCount()+t.Waiters.GetCount()+t.Holds.GetCount()+t.Cells.GetCount() == 0
}

// ReleaseEmptyPages frees the pages and the indexes of an empty store. Slots then start again from 1.
func (t *Store) ReleaseEmptyPages() {
	if !t.IsEmpty() {
		return
	}
	t.Sessions, t.Locks, t.Waiters, t.Holds, t.Cells = slab[Session]{}, slab[Lock]{}, slab[Waiter]{}, slab[Hold]{}, slab[cell]{}
	t.idRanges = slab[idRange]{}
	t.SessionIndex, t.LockIndex, t.waiterIndex = hashIndex[Session]{}, hashIndex[Lock]{}, hashIndex[Waiter]{}
	t.LikelySession, t.LikelyLock, t.siblings = 0, 0, nil
}
