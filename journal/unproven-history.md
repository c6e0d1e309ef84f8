# A regional log that may have lost commits

## The problem

Copy all three disks of a group, take a lock, kill the group, put the copies back and start it before the takeover: the group
granted the same token again. After a reboot nothing on the machines distinguishes this from a power failure, so both must take
the same path. Package `replication` reports either as an unproven history. This entry is about what the group does then.

## Options

1. **Keep the tables, take new epochs, and grant nothing new until the old leases have expired.** This was the plan, because
   holders whose grants survived would keep them. It is unsafe. A session attaches, the image is taken, the session acquires L,
   and the disks are rolled back. The table knows the session and renews it. A renewal names only the session, so its client
   extends L for ever, and the group grants L again after the wait. The reverse case, a lost release, leaves a lock held for
   as long as the session lives. Reads during the wait would also show a lost grant as free.
2. **As 1, with a proof in each renewal**: the last acknowledged request ID and the notification count, which the table compares
   with its own. That is safe, but released clients and HTTP callers send neither. It also helps only if a majority of machines
   reboot and elect within the remaining TTL, at most 10 s by default. It was not built.
3. **Give the log a new ID**, as for a group that was initialized again. That needs no new mechanism, but such a log can
   register only after a takeover, so a power failure would stop a `pinned` namespace until an attestation.
4. **Register at once, and let the group wait by itself**, with a flag and a second command in the regional state. I wrote the
   formats for this and then dropped it. It discards tables whose grants are still valid, which the simulator's handover check
   rightly forbids, and it needs a second predicate beside `isRegistered` in every place that serves, imports or surrenders.
5. **A history ID beside the log ID, with its age in the registration.** Chosen. The group is simply unregistered, a state that
   all code already handles. The global group compares the age with its own `longest_duration_ms`; the group's copy of that
   value may have been rolled back too. If the other regions take the namespaces over first, the registration needs no wait.

## Cost

A group whose majority reboots loses its locks, and serves its own namespaces again 1.22 delegation durations (18.3 s by default)
after its election, or they are taken over about 19 s after the failure, whichever is first. It needs the global group for either.
Before, a reboot that took longer than the TTL lost the locks too. Restarted processes are not affected: their markers are the proof.
