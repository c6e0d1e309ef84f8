# A global recovery ignored the recorded machines

## The failures

Both were found on real processes, and neither needs an attestation. Two of three members move to other machines, one at a time. Those successors then run behind a split, while the three first machines boot from disks of before the moves.

| Members | Further fault | Result |
|---|---|---|
| Replicas | The voters lose power, with current or restored disks | Two holders of a `pinned` lock, in 5 of 5 runs |
| Voters | A group reboots beside the successors, after the first machines have started a new log | Lower tokens, in 4 of 4 runs |

Every name answered, so the rules from before the recorded machines applied. The fencing quorum counted names, and the recovery then erased the record that showed the successors.
The groups did not keep the voters' record at all. A reachable disk had the evidence in each case, so neither is a limit of the fault model.

## The fix

A report now lists the fenced machines, and a contradiction carries the records that its group has applied. The leader accepts neither until a majority of each record is fenced on its machines or attested.
The global log stores none of those fields, so no format changes.

Checking only the first contradiction was not enough: a group that missed the moves starts the new log, and the others follow that without a contradiction. So a verifying round first hears every group.

The scenarios `first-replicas-*` and `first-machines-*` cover each case. The spin models do not have these rules.

## Costs

- If most of a group has moved since the voters' images, and that group's own disks show nothing later, a recovery needs an attestation. `status` prints the command.
- While one group is silent, a contradicted log stays in its verifying round. The new log would have waited for that group too.
