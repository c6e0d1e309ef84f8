# Attempts at the open issues of the history

## A paused conversion

[New records may now use a quarter of the free space](bugs/paused-conversion-kept-16-mib.md). Beyond that, some record must go, or the log loses its space.
Only the oldest records leave no gap between others, and they are in the file of format 1. A hole in that file is damage to release 0.7.0, which then deletes all of it after a rollback.
So before the upgrade has finished, deleting them needs a writer of bbolt's format, like the rollback's gap.

## A damaged file on a full disk

[The copy now frees what it has read](bugs/damaged-root-page-hid-a-history.md). It still needs room for one transaction and for the pages that several histories share, and a file system with holes.
Keeping the damaged file instead would leave no room for the records that other replicas have, which is the common case.

## Clusters without a log ID

A cursor needs a value that differs between two clusters, and outlasts moves and takeovers. A directory whose log started at format 1 has none: the regional logs' IDs change with the owner.
Assigning one at an upgrade would fix that, at the price of a new field and rule in the global log. That was not built.
