# Groups that did not recover from a restore

Nine seeds of `random-rollbacks` left a group without a leader or a member without a vote. I replayed six on the commits at which they had failed.

| Seeds | Cause | Fix |
|---|---|---|
| 4071530, 4081646, 3211528, 3211735 | Members took themselves as removed, on the report of a node that could not elect a leader: a learner, an empty node that repeated what it had heard, or a voter of an abandoned timeline | They resume under their own membership once every voter of the reported one has answered for 15 s without a leader |
| 4071832 | A follower kept a report from another timeline. It had a leader, so it never asked again | Such a member ignores that report |
| 4081813 | After a detected rollback, the recovery waited for every replica | [The fencing quorum](fencing-quorum.md) deleted that rule |
| 2110317, not replayed | An added group was founded twice, and the conflict stopped the whole server | A replica moves its store aside. A voter still stops, because its store may be the only copy of the directory |

Seeds 1110023 and 2200060 no longer failed, and were [diagnosed later](bugs/mixed-image-seeds.md). New batches gave more failures:

| Cause | Fix |
|---|---|
| Two disjoint majorities each had a leader, so nobody sent a query. One of them could never register | Its members query the recorded voters, and leave their timeline |
| Six disks from six instants, with no majority in any voter's log. In another seed, three disks from three initializations | None: a majority is lost. The scenario now counts such disks as lost. It no longer excuses a membership that only a removed node has |
| During a global recovery, nodes founded an unlisted group from files that a reload had made unequal. The conflict stopped the server | They discard those stores, which have no entry, and found it again |
| Power failed after a removal that was not yet recorded. The removed node ran, but could not join the new history, which then lacked its recorded majority | Fenced nodes count. That also solves the shrink from two voters to one |
| The checker missed an unproven leader that applied its own removal in its first step, and reported its loss of an entry | The checker |
| The checker expected a leader in a group that no directory listed and no store had | The checker |

Earlier fixes had each taught members to distrust one more kind of report. The new rule does not ask why a report is useless. An earlier entry rejected
a timeout because it would also ignore a correct report. Requiring an answer from every voter of the reported membership removes that objection: nobody is left to wait for.
With only a majority of them, removed voters could have replaced a global log whose last good member was merely down.

I had suspected a livelock in two batches of 400 seeds that did not finish in 400 s. There is none in the one that I timed seed by seed: it needs 1,090 s of CPU, and its slowest seed 56 s.
The slow seed that I traced has 25 replicas.

## Do random seeds find the earlier faults?

Without the check of a marker's term, or without the record of members, 7 minutes of one core found no violation. The second restore used an image from the instant
before the first, so it lost nothing. The scenario now runs for up to a second after each image.

| Removed | Safety violations in 400 seeds | First seed |
|---|---|---|
| `MARKER_TERM` | 6 | 88 |
| The recorded majority, the configured majority, and the wait for the replaced history's renewals | 1 | 19 |

Each of those seeds passes with the guards.
