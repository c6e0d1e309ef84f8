# A history denied its grants after a revert

**Found by** an independent model-run test of the operator's tools, which compared the histories with the clients' grants.

**How it showed.** A group's disks were restored from images that preceded its first namespace with a history. The `takeover` gap then started at the revert, and `history --at` printed neither a grant nor a gap for any earlier time.
A group that `init` had emptied did the same, if it still reached the old directory.

**Cause.** That log created the table a second time, and its first block said that the history starts there. The block should have waited for a lease, which such a log never gets.
But a leader named its missing leases only once it had a recorder, so the entry that started the first one counted as leased.

**Fix.** A leader without a recorder names every lease as missing. The first block then becomes final with the next entry. That adds two bytes to each entry of a group without histories.

**Test.** `TestGroupWithoutALeaseRecordsNoStartOfItsFirstHistory`
