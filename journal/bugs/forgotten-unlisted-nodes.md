# A recovery forgot an unlisted node

**Found by** an independent model-run test of the [wait for unlisted nodes](unlisted-nodes-in-recovery.md).

**Symptom.** A recovery waited for a running replica that the file omitted. Each event below then ended the wait, and a lock had two holders.

**Cause.** Only the memory of the leader's process held the evidence.

| Event | Fix | Scenario |
|---|---|---|
| The replica's link to the global leader was cut | Every voter reports its observations to the leader | `unlisted-replica-reaches-followers` |
| The leader restarted | The log records the node, and each new leader starts its wait again | `restart-beside-unlisted-replica` |
| The voters restarted with the current file | A leader whose file lists a recorded node repeats the round | `rollout-beside-unlisted-replica` |

With the current file, the restored replicas and their replacements can both lead the group. Neither accounts for the other, so nothing serves.
`status` advised an upgrade, and now [names the side to stop](advice-for-two-leaders.md): `TestGlobalRecoveryNamesGroupWithDisjointLeaders`.

**Failed attempt.** The leader also took observations from its own report, so the wait never ended.

**Cost.** Once a recovery has recorded an unlisted node, each global election restarts its wait.

The record needs global format version 4. [Another mechanism](unlisted-nodes-during-an-upgrade.md) covers an upgrade.
