# One entry activated every copy

- **Found by** an independent model-run test at the limits.
- **Symptom.** In a `fast` takeover of 65,000 namespaces, the new owner changed leaders, and thousands of remote holders lost their locks.
- **Cause.** The entry with the view created every table. That took 1.2 s in `BenchmarkTakeoverOfManyNamespaces`, against an election timeout of 240 ms.
- **Failed attempt.** Most of that time went to the unused slots of each table's first pages. Skipping those left 520 ms, mostly cache misses.
- **Fix.** From format 7, the entry creates about 2,000 tables, and the leader logs `create_tables` for each further slice. A pending table is what a later view would give, so no safety rule changes.
  The view's entry now takes 124 ms, mostly to decode it, and the longest slice 21 ms.
- **Test.** `TestStepWorkOfTakeover`, `TestPendingCopyOutlastsSnapshotsAndViews` and `TestEmptyTablesAreCreatedInSlicesFromFormat7`.
- **Cost.** Requests for a pending table get `RETRY`. 65,536 tables take about 35 further commits.
