# Recovery by a majority

## The problem

A member without a marker needed a reply from every other member, or a leader. After a power failure there is no leader, so one voter or replica
that stayed down stopped all five regions until an operator attested each disk. With every machine back, the first grant took 80 s.

An unproven history discards its tables and waits out a lease, so it needs nothing from the missing members. The rule itself is small: after a
timeout, do what `attest disk-current` did. The work was in what that makes routine. "False twice in a row" had been outside the fault model.

## Two majorities in a row

Members a and b recover while c is down. Then b is restored, and b and c recover while a is down. Both logs used the next timeline number.

| Option | Result |
|---|---|
| A random ID per timeline, in the membership (the earlier design) | It is committed some entries after the timeline starts, and is compared only in recovery messages. A conflicting member also counted as missing, so 12 of 20 seeds with two such disks had no leader. |
| One log ID in place of timelines and histories | A review found that it needs about 15 guards, which bring most of them back. |
| A random timeline number | Chosen. Every message already carries it in its term. The ID, its log entry and its comparison are deleted. |

A timeline is now 2^24 terms, and a jump is drawn from 2^24 timelines. That gives a collision once in 17 million double restores, and about
100,000 recoveries. With the old size of 10^9 terms, a similar probability would have left about 2,000.

At first each member drew its own jump as it resumed, as before. The highest draw then deposes whoever was elected meanwhile. Now a member
takes a small fixed step, and only a candidate draws. That also removed the rule that a member starts at most one timeline per recovery. It had prevented
endless jumps, but let a candidate lead a timeline whose entries it lacked. A candidate now campaigns at once after its jump, while the others have
just reset their timers.

**A higher timeline need not be newer.** A paused leader of an abandoned timeline could resume, and gain as its follower a member that had since served
another history. I considered two guards at the leader: stepping down on learning an incarnation, and the existing check after a pause. The first misses
a helper that never restarted, and the second depends on timing. The guard is at the follower: it recovers again, and a rejoin entry cannot commit
without a live majority. For the same reason, a committed rejoin entry lets a disk from a higher timeline be discarded. It used to cost the group its locks.
At first a higher term alone caused that. In 2 of some 15,000 seeds an intact voter discarded its store just before others were destroyed, which cost the global group its majority.
Such a member now only lowers its term.

That exposed two liveness faults. A member ignored the membership of a leader in a lower timeline, so its rejoin never completed. And members passed on
memberships of abandoned timelines to each other for ever.

**A copy of one disk now suffices for a second majority,** where it took copies of all. The global leader therefore also waits for the last renewal that any acceptor
reports. A `pinned` namespace whose original side is cut off from everything remains outside the fault model. Binding a store to its machine does not
help, since an image copies the machine's ID too.

## The wait

| Change | Wait after the restart, calculated |
|---|---|
| Before: elections, two rounds of reports, then 60 s plus drift | 79 s (measured) |
| Validity capped at 20 s | about 31 s |
| Each group measures the wait from the start of its own new history | about 26 s |

The cap alone misses the target of 30 s. A cap of 16 s would have met it with no margin, and a global election would still have restarted the wait.
The groups' measurement solves both, and needs no log entry.
On real processes, with five regions, the default timing and six of 17 machines down, the last region granted after 25.6 s and 25.7 s in two runs.
With five replicas per region it took 26.3 s. Under load, with all 22 processes on three cores, two runs took 36 s and 39 s, because the regional elections took up to 13 s.
The probable cause is that a reply counted for only 240 ms, so each late one restarted the timeout. It now counts for 1 s. That case was not measured again.

The 60 s had also covered the 17 s by which token ranges lead the clock, and 35 s of clock error. An earlier entry says that a margin above the clock does not help,
because a second restore adds the same margin. That is true only for the first 20 s after a recovery: ranges do not follow the margin, so the clock catches up.
Tokens now start 32 s ahead. A range that starts ahead of the clock would have the minimum size, 90 s at the peak rate, so the first one gets 2^32 tokens.

`random-mistakes` then repeated a token in 1 of 100 seeds. Of three voters, one was down and one had a wrong clock, and the median of two readings is the lower.
A missing voter is now the normal case. Counting each missing reading as late was my first fix, and wrong: one fast clock then put the tokens years ahead, and
the next restore went below them. A recovery now waits while the missing readings could move the median by more than 50 s.
A larger batch found the same fault in the lengthening of ranges, which now counts each missing reading as early.

The cap has a price. `meridian lock` stopped its command a quarter of the TTL before the deadline, so a TTL above 44 s failed on a healthy cluster. That margin now follows
the cap. Capping only at the delegation duration cannot work, because the lost entries may have raised that duration.

## Not solved

If every current member is restored to before a change of membership, and a removed node still runs with the newer log, the members wait for a membership that none
of them has. That was 3 of 300 `random-rollbacks` seeds. Ignoring the newer membership after a timeout would also ignore it when it is right.

A group that shrinks from two voters to one, and reboots before the directory has recorded that, has only half of its recorded voters. Unless it can be taken over, it waits until an
operator adds the removed member again. That was 2 of about 10,000 `random` seeds. Accepting half would be unsafe if a lost history had grown to three instead.

One case gave two holders. A group of five shrank to three. Then the voters, one remaining replica and the two removed ones were restored to before that, while the other
two served a `pinned` namespace behind a split. To the restored side this equals a power failure with two machines down. It was 1 of about 1,700 seeds that combine long splits with
restores in both tiers. The check against the voters' configuration file covers it only once the removed nodes are deleted from that file. Surviving groups could also report the
memberships that they know, but that does not help if they were restored too.

So a contradicted log now sets `Recovery.rolled_back`, and each report then needs every configured replica. A power failure contradicts nothing, and still needs only majorities.
`restored-removed-members` fails in 20 of 20 seeds without that rule. It fails in 12 if a later round drops the flag. It fails in 8 if groups still measure the wait themselves: the restored
side's measurement has run out when the split heals. The cost is that one stopped replica of any group delays such a recovery. A rollback that no group reveals remains open.

## A wait that began behind a partition

A group reports how long it has been fenced, with the nodes that respond to it, and the global leader ignores the age until those are a configured majority.
The age was measured from the start of the fence, but the nodes were listed at the time of the report. So two restored replicas of a group that had grown to five
accumulated age behind a partition, and the first reply of a third node ended the wait at once, while the other side's grants were still valid.
A review suspected this, and `restored-founders-after-healing` then showed two holders. No random scenario had reached it.

The fence now keeps the nodes that had responded at its start. If they are too few, the global leader counts the whole wait itself. The alternative, a global leader that
remembers when it last ignored an age, would forget that at an election. Evidence about an interval must be collected at its start.

A review of that fix reproduced two more overlaps in the same state, each in 25 of 25 seeds:

| Scenario | Cause | Fix | Limit |
|---|---|---|---|
| `reply-from-serving-member` | A reply completed the configured majority, although its sender still served in the newer membership | Such a reply does not count | It compares membership indexes across timelines, which is a heuristic |
| `reload-during-fence` | Deleting two nodes from the voters' file made an old age acceptable | The age is capped at the time since the reload | A restart instead of a reload still overlaps. Capping at the process start too took the power failure from 26 to 37 s |

All three have one root: a reply shows that a node runs, not that it has stopped serving. Counting only nodes that have acknowledged the new history's term
should replace these rules, and needs a model first. Separately, a group that is restored to an earlier global log while the voters merely reboot sets `rolled_back`
although they lost nothing. That costs availability only: the recovery then waits for every replica.

[The fencing quorum](fencing-quorum.md) has since replaced these rules and the flag.
