// Package legacytable has the rules of regional formats 1 to 5. It is frozen: stored logs are replayed by these
// rules, and a group follows them until its upgrade entry, beside replicas of release 0.6.0.
//
// Change nothing that affects the replicated state. The fixtures in test/formats detect such a change.
// New rules belong in package locktable, and upgrade.go converts a table for it.
package legacytable
