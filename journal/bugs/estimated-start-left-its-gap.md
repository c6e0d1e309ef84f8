# A history omitted a holder whose start was estimated

An independent model-run test of recorded requests asked who had held a lock at some instant. The history listed neither the holder nor a gap.
The grant had started in a gap, the owner's servers had restarted for 5 s, and the namespace had then moved.

**Cause.** Each replica estimates such a start from the table's age, which stands still without a leader. The next owner's estimate was 8 s late, and so after the gap's end.
A query for the time between the two skipped the gap as too early, and the grant as too late.

**Fix.** A query limits an estimated start to the gap that has the grant's token, in listings and for followers. The stored records are unchanged.

`TestEstimatedStartIsWithinItsGap` fails without the fix.
