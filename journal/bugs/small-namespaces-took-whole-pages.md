# Small namespaces took twice the documented memory

An independent model-run test at the limits gave each of 60,000 namespaces one lock and one waiter. A replica's RSS reached 2.3 and 2.7 GiB, where the sizing page gives 1.1.

Each of a table's slabs began with a page of 128 records, and each of its three hash indexes with 64 shards. That was over 30 KiB for a table in use, and the collector doubled it.

The first 128 slots of a slab are now pages of four records, and an index has one shard up to 320 entries. The first lock and waiter take 3.3 KiB, and that run ended at 734 MiB.
`TestSmallNamespacesFitTheDocumentedMemory` was an expected failure, and shows it.

A first page that doubles was rejected: callers keep the pointer from `Edit` across an `Allocate`, and would write to the old copy.

**Cost.** One more branch in each access to a record; [the measurements](../server-memory.md#small-tables). An idle namespace still takes 3 KiB.
