# An idle prefix watch reported neither a change nor `stale`

An independent model-run test of the clients took a prefix update, waited 15 s in which the leader changed, and drained the watch with a timeout of 0.
In Java and Python it got nothing, so its table named the former leader as current.

No poll is in flight between an update and the next read, and only an unread update aged. Now a read that times out, 2 s or more after an update with no
response since, returns an update with `stale`. Reads without a timeout, which are the only ones in Go and TypeScript, still wait for the response.

Cost: an application that reads once per second with a timeout of 0 gets `stale` for 1 to 2 s after an update. The flag is true to its meaning, since no poll was in flight for 2 s.
Polling ahead was rejected, because a slow reader would then always get an aged update.

Tests: `test_idle_prefix_watch_is_stale_at_a_timeout` and `idlePrefixWatchIsStaleAtTimeout`.

That cost stays open, as `test_prefix_watch_that_is_read_once_per_second_is_not_stale`. Two narrower changes were considered, and not built. Polling ahead only after an update that was taken
in time lets a response overwrite an update that Python [restores after a `KeyboardInterrupt`](python-interrupted-watch-read.md), which turns a needless flag into a lost change.
Counting the 2 s from the read would report a table as current that is 4 s old.

## Polling ahead

Both clients now poll 500 ms after an update, and merge what is unread, also with an update that Python restores. Beyond 256 KiB they wait for the reader, and the rule above applies.
Polling at once was rejected: the delay lets the gateway merge the changes for a slow reader, and leaves a prompt reader's requests as they were.
