# A conversion in place freed pages that it read again

- **Found by** reading in an independent model-run test of the [conversion in place](paused-conversion-deleted-new-records.md). Unit tests showed both cases.
- **Symptom.** A conversion that resumed after a pause lost segments from the middle of a history. After a restart, an intact file counted as damaged, so queries could list too many gaps.
- **Cause.** If writes had deleted copied segments during the pause, the copy started again, but still freed the page before its previous position.
  The searches for spans and segments also read the adjacent page of parts, which was a hole.
- **Fix.** A copy that starts again frees pages only from the start. A search ends before the pages of the next kind, and the last page of parts is kept.
  Only damage in a history's own spans marks them as lost.
- **Cost.** One leaf of each history stays until the file is deleted.
- **Tests.** `TestRestartedCopyFreesNoPageOfADeletedSegment`, `TestHolesAreNoDamageAfterARestart`. `TestFinishedUpgradeConvertsInPlace` required over ten free pages, and now requires that every inner leaf of parts is free.
