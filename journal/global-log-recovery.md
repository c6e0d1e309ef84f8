# Recovering the global log without the operator's memory

**Problem.** Three ways back from a disaster gave wrong answers on real processes. A restore took its wait from the backup, so
a duration that was raised after the backup gave two holders for 41 s. `init` without a backup waited for nothing: two holders
for 7 s. Tokens rose only if the operator raised `generation`, so restoring one backup twice repeated a token. Replicas also
compared directories by index alone, so they mixed those of two logs.

## Which directory is newer

A random log ID tells two logs apart, but does not order them.

| Option | Result |
|---|---|
| Order the IDs by creation time | Rejected: one bad clock would make every later log unadoptable. |
| A group never returns to a log that it has left | Rejected: a wiped group that first hears the new log and then a forgotten voter leaves the right log for good. |
| Switch only after a linearizable read that was sent later than the current choice | Chosen. Only one log can have a majority of the voters. The same read proves that a namespace is absent. |

A log that is restored from disk images keeps its ID, and reuses indexes. Comparing a group's index with the restored log's last one
is not enough: an image can end in uncommitted entries that a lost leader had replaced. So each term draws a branch ID, and a directory lists its
last 32 branches. That costs one entry and one directory push per global election. At first a term published its branch only with its first
change. The real-process test then showed a rollback going unnoticed for as long as the directory did not change.

## Voters that cannot prove their disks current

A power failure and a rollback look alike. Starting a new log for both is simplest, but would end every lock in five healthy
regions whenever four voters reboot. So the log first asks every group, and continues if none is ahead.

My first version took a group's "not ahead" as proof. It is none if that group was rolled back too: the lost entries may have given it a
namespace of a region that was cut off. Such a namespace's old owner has no running lease, so only running leases of intact groups keep
their namespaces. `spec/restore.pml` finds a counterexample without each of its ten guards, and none with them in 3.8 million states
(five directories).

The price is that a power failure of the whole cluster costs all locks and a wait of 73 s: in one run of `meridian dev reboot` on
all five regions, the first grant came after 79 s. A shorter wait cannot be proved, because the lost
entries may have raised the duration.

## Tokens

Epochs taken from the wall clock would have kept the old layout, but 23 bits give one epoch per 18 minutes, so one takeover would put
the tokens ahead of the clock. Fixed ranges of 2^32 stay near the clock, but an isolated namespace at 180,000 operations/s would exhaust half of
one in 3.3 h. The chosen range ends 2^34 ns (17 s) ahead of the clock, and is extended to the clock again when a sixteenth is used.
That leaves about 20 h at that rate, and far more after the first extension. An assignment within 17 s of the last gets a smaller range, down to 2^30,
which leaves 80 minutes until its first extension. These figures are calculated.

A margin above the clock does not help: a second restore adds the same margin. The margin is the wait itself, 60 s less the 17 s.

The history checker could no longer read epochs from tokens. It now requires that tokens rise across all locks of a namespace, which is stricter.

## Changes after a review

**Ranges no longer start at the clock.** Only their end has to stay behind it. Starting there threw away every token since the last
assignment, which left an isolated namespace 80 minutes to 20 hours. It was also unsafe: each assignment took at least 2^30 tokens, or 1.07 s, so
100 moves at four per second put the tokens about 100 s ahead, beyond the wait of a restore. A range now starts at its predecessor's end, and takes
half of the distance to the bound, up to 2^44. That is more than a year at 180,000 operations/s (calculated). Asking for more from the owner's
side would have cost one entry per namespace; one command of the leader lengthens all ranges, about 11 times in the first 10 hours.

**Images of format version 1.** Unproven voters at that version wait for the upgrade, and every upgrade starts a verifying round. Waiting
unconditionally would stop a cluster whose only voter is upgraded first, so a query from a replica of the earlier release ends the wait. The
upgrade entry no longer changes the directory: its index could otherwise cover a lost entry that a group had adopted.

**Groups that only the configuration lists** blocked every verifying round, for example after an operator had removed a group and forgotten
its tables. Ignoring them is unsafe if a lost entry added one. So an added group registers only after an earlier group has adopted the addition,
and only a fencing round awaits the others. That round now also awaits attested groups in the file, which lost entries may have rebuilt.

**The list of 32 branches** let a group that answered after 32 elections take a lost entry for an ancestor. A verifying round now prunes none.

**Old handles.** A watch retried through the whole recovery, and so kept showing the old holder. A confirmed answer now carries `sessions_lost`.
I first set it for renewals after a power failure too. The simulator's durability check rejected that, since such a grant is promised until its deadline.
