# Two restores that gave two holders

## A newer image after an older one

A marker accepted any higher term, to allow for a process that was killed between a sync and the marker's update. After a restore to an old image, a newer
image has a higher term, so it passed as current, with its old tables and tokens.

Accepting only the next term fixes the reproduction, but rejects a member that was killed during a larger jump, and is still a guess. The marker now records
the term of each write before it starts, and accepts exactly that. It costs one comparison per write. A rejected marker is also erased: the process goes on to acknowledge
incarnations, which the marker would lack if the original disk returned.

## An image from before the group grew

The founder of a group of three was restored to when it was alone. It elected itself, waited out a lease, and registered a new history while the other two served.
The wait had assumed that the new history's majority intersects the old one's.

| Option | Result |
|---|---|
| Always require a takeover | A `pinned` namespace would need an operator after every power failure. |
| Compare membership indexes in the registration | Indexes of different histories are not comparable. |
| Count a majority of the configured nodes | Kept, because it also protects the voters, and the restored member then deposes nobody. An image of the whole machine restores the file too, so it is not enough. |
| Count a majority of the voters that the directory records | Chosen. It needs the record to be at most one change behind. |

The record used to skip a fourth member, so that a replacement changed the lease terms once. It now follows every change. Replacing three replicas under
load took 39 s with that, against about 40 s before.

I first let the record's index be the higher of the log's own and the recorded one plus 1. `spec/history.pml` found a counterexample in 44,000 states: a history
that had just been replaced still changed the record, and then counted its own majority. A request now names only the next index, and a registration uses that index up.
The model also showed that delaying the second change is not what gives safety. Not serving beyond one change is; the delay only keeps the group serving.

## A third, found by the random seeds

Seed 345 of the first 400 of `random-rollbacks` gave a stale read. A group of two removed one member, which never learned that its removal had committed. The remaining
one committed alone, and was restored. The removed member had its marker, and one of two intersects every majority of two, so the history counted as proven.
Half of the voters now suffices only if none of them has an unapplied change of membership. Always requiring more than half would cost a group of two its locks at every reboot.

A review found a fourth. The restored founder could not register, but it still answered a global recovery for its group. That round cleared the owner, after which
the registration needed no wait. A report now needs the recorded majority too.
