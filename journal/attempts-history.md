# Attempts at the open issues of the history

## A paused conversion

[New records may now use a quarter of the free space](bugs/paused-conversion-kept-16-mib.md). Beyond that, some record must go, or the log loses its space.
Only the oldest records leave no gap between others, and they are in the file of format 1. A hole in that file is damage to release 0.7.0, which then deletes all of it after a rollback.
So before the upgrade has finished, deleting them needs a writer of bbolt's format, like the rollback's gap.

## A rollback's gap

Not built, and no proof that it cannot be. Release 0.7.0 reads only its log, its peers and the bbolt file, so these ways were examined:

| Way | Why it was not taken |
|---|---|
| The snapshot, as for [unstored blocks](bugs/snapshot-omitted-unstored-grants.md) | Release 0.7.0 has no code that reads records from one |
| No snapshot until the upgrade has finished, so that the log has every event | A manual upgrade has no time limit, so the log and each restart would grow without bound |
| Writing both files with bbolt | During every upgrade, a page cycle or a flipped bit would stop the server again. The present reader passes both cases on processes |
| A writer of our own for bbolt's format | The two files divide a range into different segments, so it needs the whole logic of segments and spans over a second store, with a freelist, retention and the rule for a low disk. It doubles the history's space during each upgrade. One wrong page makes 0.7.0 delete the whole file, while the present gap loses nothing for good |

## A damaged file on a full disk

[The copy now frees what it has read](bugs/damaged-root-page-hid-a-history.md). It still needs room for one transaction and for the pages that several histories share, and a file system with holes.
Keeping the damaged file instead would leave no room for the records that other replicas have, which is the common case.

## Clusters without a log ID

A cursor needs a value that differs between two clusters, and outlasts moves and takeovers. A directory whose log started at format 1 has none: the regional logs' IDs change with the owner.
Assigning one at an upgrade would fix that, at the price of a new field and rule in the global log. That was not built.
