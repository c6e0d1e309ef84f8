# Replicas grew without bound while a secondary could not be replaced

**Found by** an independent model-run test of suspected faults, on processes.

**Shown.** With the secondary and the global majority down, a remote client tried 5,000 new locks a second. Every replica of the owner grew by 1.3 to 2 MiB/s.

**Cause.** Each replica lists the changed remote records until an acknowledgement, and remote commands were executed although none could be answered.

**Fix.** After 10 s without progress the leader logs the stall, and new remote acquisitions are rejected by that replicated flag (regional format 7).
Cancellations and single-use sessions still make changes, so each replica also bounds its lists at 256 MiB, by dropping the largest. A list is not replicated state, so replicas cannot diverge.

**Options.** Dropping alone makes every local call wait for the secondary. A replicated count of changes would reject acquisitions in a mass expiry without any fault.

**Test.** `TestStalledCopyStopsNewRemoteAcquisitions`, `TestListedChangesAreBounded`, `TestDroppedChangesAreDelayedAndCopied`.

**Cost.** A leader that has dropped a list delays that table's local calls too, until the secondary returns or is replaced.
