# Four faults of the secondary under load or a stall

An independent test of the [secondary's copy](../secondary-copy.md) fixed these. None gave a wrong answer.

| Fault | Cause | Fix | Alternatives |
|---|---|---|---|
| Remote sessions that a contended leader had created ended in a takeover | The parts of a divided batch lacked the gateway's region, so their sessions counted as local. The simulator's overload scenario has no secondary | Each part has the region | None |
| After a change of leader, clients waited for their own timeout | Only a batch's last part had its ID, so the batch was complete while responses to earlier parts still waited. The same held for a batch of reads with a logged part | The other parts name the batch in `divided_batch_id`, and share one count | Counting by gateway would make the batches that overtake it wait too |
| A new remote holder lost its lock in 20 of 100 seeds of `stalled-secondary` | Its first response had waited 3 s, and the first renewal followed up to 2 s later | All four clients renew at most TTL/5 after the request. No loss in 100 seeds | A server cannot extend a validity that the client counts from its request. Answering before the copy would break the rule |
| A stalled secondary could occupy the owner's leader for longer than the lease | Delayed outputs were a sorted slice. A gateway repeats a delayed batch each second, and those responses belong near its start. After 5 s, each flush also scanned all of it | A heap, and a scan at most every 100 ms | One list for each dependency would save an allocation, with more code |

`BenchmarkRepeatedRequestsDuringAStall` gave these times for one repeated request, in one run each on a busy host. About 8 µs of each is the fixture.

| Waiting sessions | Sorted slice | Heap |
|---|---|---|
| 1,000 | 11 µs | 10 µs |
| 50,000 | 264 µs, or 13 s for all | 9 µs |

An ordinary remote request took 1.5 and 1.7 µs before, and 1.4 and 1.7 µs after.

## Checks that had become weaker

The simulator only counted an activation, whereas it had required of every takeover that no holder is left. It now requires that the activated table has each grant that is still valid.
Its availability oracle restarted every bound at each new secondary, so an endless series of useless replacements would have passed. A remote probe now has one bound across them.
The oracle also took a group for lost that had rebooted and already served again, in one of 100 seeds. A group without a certain quorum is now exempt only while it has a running, reachable majority and a leader.
The takeover benchmark counted a remote leader that resigned during the outage as kept, with or without a successor.
