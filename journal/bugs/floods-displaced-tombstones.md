# A flood of sessions displaced other identities' tombstones

**Symptom.** A table kept at most 2,097,152 tombstones. Above 35,000 ended sessions per second, a delayed acquire of any identity could create its closed session again, and block a lock for one TTL.

**Cause.** Tombstones counted toward no identity's share, so only eviction bounded them.

| Option | Outcome |
|---|---|
| Reject every attach while the list is full | Not built. One identity would stop all others |
| Leave ended sessions unreclaimed while it is full | Not built. Reclamation is one queue, so the flood would delay that of other identities |
| Evict the flooding identity's own tombstones | Not built. That identity would keep the bug |
| Charge each tombstone to its identity, and evict none | Chosen. The existing share rejects the flood, and format 6 has no limit on their number |

The leader dropped one slice of 8,192 per scan, which is 33,000 per second and had relied on the eviction. It now drops one every 20 ms while more are due.

**Cost.** A tombstone takes 8 more bytes in memory and in a snapshot, and counts as 48 instead of 16. An identity that is alone in its group can have 14 million,
which by calculation is 120,000 ended sessions per second. Tombstones from format 5 and from a secondary's copy are charged to nobody.

**Many namespaces.** Every table kept its latest 1,024 tombstones at any age, which now cost 48 KiB. By calculation, 14,336 idle namespaces in one group would have used a sole identity's share for good.
The leader now divides 1,048,576 such tombstones among its tables. A table that was already idle keeps its earlier part, so the worst case is about 250 MiB at 65,536 namespaces.

**Tests.** `TestOldTombstonesOfManyNamespacesLeaveMostOfTheShare`, `TestTombstoneOutlastsAFloodOfSessions` and `TestFloodOfSessionsRejectsOnlyItsIdentityUntilItsTombstonesExpire`.
