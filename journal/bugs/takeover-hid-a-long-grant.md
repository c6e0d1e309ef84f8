# After a takeover, the history omitted a long grant without a gap

- **Found by** an independent model-run test of the history, on processes.
- **Symptom.** A leader's term outlasted the history's size limit, and ended with a takeover. `history --at` for a time in that term then printed nothing, although the previous owner was back.
- **Cause.** The start was in a deleted range, and the end in the takeover's gap. Only a span on the previous owner had the grant, and a fetch sent only segments. A query lists only the gaps that overlap its period.
  A history that was enabled during the term, and a fetch that ends before the oldest segment, had the same effect. So did a salvage that lost the span's page.
- **Fix.** Before a segment that a gap follows, the source sends all of its grants without an end. A salvage or a conversion that may have lost spans records that, and a query then lists the earlier gaps if a later one can hide an end.
- **Rejected.** Always listing those gaps would report one in each query before a takeover, and still not name the holder.
- **Cost.** Such a fetch reads the source's segment keys once, and sends about 60 bytes for each held grant. A replica of release 0.7.0 sends and gets none of them.
- **Tests.** `TestFetchSendsTheGrantsThatAreHeldBeforeAGap`, `TestReplicaFetchesTheGrantsThatOutlastAGap`, `TestLostSpansAreReportedAsAGap`.
