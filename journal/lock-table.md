# The lock table

**Problem.** A replica holds up to millions of locks, must snapshot without stalling, and shares its process with a
garbage collector whose marking time shows in p99.

| Option (reasoned; only the last was built) | Snapshot | Collector |
|---|---|---|
| `map[string]*Lock`, copied for a snapshot | stalls for the whole copy | marks two or more objects per lock |
| Copy-on-write B-tree | free; gives sorted listing | pointers everywhere; several cache misses per lookup |
| A second state machine that replays the log for snapshots | no stall | doubles memory and apply CPU |
| Pointer-free records in copy-on-write pages, with a hash index | copies one pointer per 128 records | marks only pages |

A lock is 80 bytes, with 27 bytes of name inline. The index is not saved; it is rebuilt on restore. Its price is that
listings are unordered scans with replica-local page tokens.

Snapshots are logical records, not page images, so the memory layout can change without a migration and a decoder cannot
be handed a cyclic list. That makes slot numbers differ between replicas, and two orders had to be made deterministic
again: a session's locks are written in list order, and its waiters are sorted before they are reclaimed. A seeded test
replays random logs on a restored replica and compares.

The same two captures give a move its second phase: the changes are the records that differ between the capture that was
copied and the frozen one. There is no dirty tracking on the write path.

**Cache misses.** In a profile of the pipelined load, half of the apply time was the first touch of an index entry, a lock
or a list neighbour. Requests are now decoded 16 at a time, and a few short loops read what they will use, so the misses
overlap. `BenchmarkApply`, three alternating runs on a busy machine, ns per request:

| Locks | Before | After |
|---|---|---|
| 1,000 | 359, 307, 264 | 275, 245, 330 |
| 400,000 | 1,880, 1,539, 1,977 | 928, 1,016, 1,018 |

It did not raise pipelined throughput, whose limit was elsewhere (see `write-path-speed.md`).

**Mass expiry.** Marking a session ended frees its locks for readers and acquirers at once. Each session keeps its
elections and contended locks on a separate list, so the first pass over a wave touches only locks that someone waits for.
