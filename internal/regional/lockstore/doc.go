// Package lockstore holds the records of one namespace's lock table: its sessions, its locks with their grants,
// and its waiters. It keeps their indexes, lists and sizes consistent, and encodes them for snapshots and moves.
//
// It decides nothing. Package locktable has the rules that change a store, and package legacytable those of
// earlier formats. Both use these records, so an upgrade converts a table in place.
//
// Records contain no pointers, and lie in copy-on-write pages. So the garbage collector does not scan them,
// and a snapshot does not stop changes. Slot numbers differ between replicas, and no rule may depend on them.
package lockstore
