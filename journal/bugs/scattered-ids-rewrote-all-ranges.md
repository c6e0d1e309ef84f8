# An acquisition with a scattered ID rewrote all of its session's used IDs

- **Found by** a model-run review of flow control, as a known issue.
- **Symptom.** In a session with 1,024 ranges of used IDs, a single-use `ACQUIRE` took 36 µs to apply, and flow control charged only its 50 bytes.
- **Cause.** The ranges were one byte string, which each command read twice and wrote once.
- **Fix.** Each range is a record in a treap, and in a list that keeps the order of the snapshots. No format changes, so the fix applies before an upgrade finishes.
  `BenchmarkUsedIDs` went from 36,148 to 265 ns with gaps, and from 128 to 31 ns without, in one run each on a shared AMD EPYC.
- **Cost.** A range takes 32 bytes instead of about 17, and still counts as 16 in the group's size. A session takes 8 more. Loading a snapshot inserts each range.
- **Still open.** [The copy of a `fast` namespace](../../docs/known-issues/copy-of-a-session-omits-unchanged-id-ranges.md) carries all ranges of a changed session.
- **Tests.** `TestStepWorkOfSingleUseAcquisitionsWithScatteredIDs`. `TestUsedIDsEqualTheirModelInTablesCapturesAndCopies` compares the encoding with the former algorithm's.
