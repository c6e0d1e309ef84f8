# Locks are dropped after reboots, although every running disk has them

- **Status.** Partly fixed. Both known issues stay open.
- **Found by** a model-run review of the promises.
- **Symptom.** With one of three replicas down and another rebooted, the group gave its locks up after 5 s. Release 0.6.0 waited for the third. Pods that are recreated without their markers lose them too.
- **Cause.** Such a majority cannot prove that its disks were not rolled back. The 5 s came from recovery by recorded machines, which started a new era without the third replica.
- **Fix.** By default the group now waits until its namespaces are taken over, so every lock survives if the third replica returns before its deadline.
- **Test.** The scenario `late-return-beside-rebooted-replica`, which fails with the earlier default.

## What was tried for the rest

[A model](../patches/reclaim.pml) lets a holder reclaim its grant in the new era, before its deadline.

| Case | Result |
|---|---|
| The old era has ended, and nobody forces a release | Safe |
| The old era may still run | Two holders. It expires the session that it no longer hears, and grants the lock again |
| The old era has ended, after a forced release that the disks have lost | The holder keeps a lock whose forced release was confirmed |

With one replica down, the second row applies unless hardware IDs are unique, because the rebooted replica may be a clone. The holder sees nothing different either.
So with the default settings, no design keeps that lock past its deadline in a group whose namespaces no other region can take over.

Recreated pods all answer, so the first row applies to them, apart from the third. That fix was not built. It needs a new request in all four clients and over HTTP, a record of forced
releases outside the group, and an unregistered era that renews its lease. A recovery would also have to end within the holder's remaining validity, which is 7 to 10 s by default.

With `recover_by_machines`, the group still waits for only 5 s. Waiting for the longest deadline would add 10 s to a recovery that is promised within 30 s, and help only if both the reboot and the third replica's return take less than a TTL.
