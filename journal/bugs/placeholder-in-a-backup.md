# A restore waited twice if its backup awaited the placeholder group

**Found by** an independent model-run test of the [placeholder for unlisted nodes](unlisted-nodes-during-an-upgrade.md).

**Symptom.** A backup was taken while a log of format version 3 awaited `(unlisted nodes)`. Its restore served after 149 s instead of 76 s, although the unlisted node had stopped.

**Cause.** A new log awaits every group that its backup, or the view of a surviving group, awaited. The leader waited 73 s to report the placeholder, and then 73 s more.

**Fix.** `init` omits the placeholder, and from format version 4 the leader removes it from a report before it proposes that. Entries are applied as before.

The wait of a restore covers each node that stopped before the new voters started. One that still connects is recorded, and restarts the wait. A backup of version 4 has no record of unlisted nodes either.

**Test.** `TestRestoreInheritsNoPlaceholder`.
