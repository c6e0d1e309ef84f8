# A history accepted the cursor of another

A cursor was only a revision. Revisions of different namespaces are unrelated, so a follower that passed the wrong cursor silently skipped
every event before that revision, and a follower of a deleted namespace continued in its successor.

A cursor now names its history: the namespace, and the global log index at which the history was enabled. Two clusters can agree on both,
so a cursor beyond the table's revision is rejected too. A cursor below it from another cluster is accepted; a cluster ID in the cursor would
also have to survive a restore, which no stored ID does. Tokens start from the wall clock, so such a cursor normally precedes the whole history.

`TestHistoryAcceptsOnlyItsOwnCursors` fails without either check, and `TestHistoryCommand` repeats the cases on processes.
