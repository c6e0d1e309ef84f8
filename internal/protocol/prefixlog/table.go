package prefixlog

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// Table is a reader's copy of the held locks, by name.
type Table map[string]*meridianv1.LockState

// ApplyUpdate must be called with each update of a watch, in order.
func (t Table) ApplyUpdate(update *meridianv1.PrefixUpdate) {
	if update.Restart {
		clear(t)
	}
	for _, state := range update.Locks {
		if state.Held {
			t[state.Name] = state
		} else {
			delete(t, state.Name)
		}
	}
}
