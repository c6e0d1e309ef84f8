# An independent check of the rebuilt lock table

This is an independent model-run check of regional format 6, by a tester that wrote none of it. All runs used real processes on four CPUs.

## Runs

| Run | Size | Result |
|---|---|---|
| Planned rolling upgrade from 0.6.0, five regions | 50 long holders, about 8,600 grants to Go sessions | No violation |
| Rolling upgrade under random faults, five regions | 90 s of faults | No violation |
| Rolling upgrade of three regions during continuous moves. One gateway in each region stayed at 0.6.0, and Go clients of both releases shared their locks | 95,218 records, 32 epoch changes, 35 revoked elections, 18 long holders, 3 long queues | No violation |
| `TestRehearsal`: five regions made by `init`, an upgrade, a restore, a takeover and a move | 59,671 records | No violation |
| Five dead waiters ahead of a live one: stopped, killed, abandoned, multi-lock, or behind a stopped or killed gateway. Also after a leader change or a move | 42 cases | At most 461 ms. Resumed waiters kept their order in all 12 cases |
| 18 native and HTTP contenders in three regions for one or two of three locks | 36 kills, pauses, restarts and moves, 1,190 grants | One holder at a time, no lost waiter, longest wait 4.5 s |
| Six cron jobs on three hosts, through crashes of holders, leader changes, a restart of all replicas, moves, a takeover, a deletion, a rollback, a reboot and a restore | 57 runs | Two jobs ran twice after the restore |
| Six floods of renewals, releases and cancellations by a rate-limited identity | 8 s each | No failed call or lost lock. One raised another identity's median latency to 338 ms |

The upgrade runs did not count the tentative grants that existed at the upgrade entry, and used no Java, Python or TypeScript client.
Closed sessions after a takeover were checked only by reading the code and its test.

## Bugs

1. **A restore from a backup forgot every minimum hold.** Restored namespaces had the epoch 1 again. `Directory.may_replace_cluster` fixed that.
2. **So did a rollback to disks from before the upgrade, with one replica down.** The group stayed at format 5, whose tables record no predecessor.
   It now upgrades without version reports once the global format is the latest, and a group that has ever lost entries treats converted tables as new.
   Treating every converted table as new would have skipped the jobs that are due within their hold after each upgrade.
   A rollback of the global log can also lose a namespace, so every recovery and the upgrade itself set the flag. That case came from reading, and has only unit tests.
3. **Each leader change gave a frozen HTTP caller a full TTL again.** The leader ignored the gateway's poll for a holder, but followers recorded it.
   With a TTL of 10 s and a leader change every 8 s, the lock was still held after 40 s. It is now free after 12.2 s.
4. **A flood of single-use cancellations with gaps between their IDs delayed others.** Each rewrites up to 16 KiB of used IDs, in about 30 µs, but flow control
   charged only its 50 bytes. It now charges 1 KiB more, and the median is 17 ms. A single-use `ACQUIRE` can cause the same work. It has no surcharge,
   because that would slow every gRPC and HTTP caller, and `max_requests_per_second` applies to it.
5. **A move to a group of an earlier format blamed a revoked election,** and advised waiting for it. Only the destination's upgrade helps.

## Changed tests

| Test | Verdict |
|---|---|
| `abandoned_waiters_test.go` | Stricter: two sleeps are gone |
| `turns_test.go` | As strict: it waits for the suspension, and has the same final assertion |
| `noisy_neighbor_test.go` | Stricter: it allows 500 extra writes, not 9,000 |
| `crashed_set_linux_test.go` | Weaker, by design: a takeover now forgets a crashed election set, which 0.6.0 still reported |
| The history checker and the simulator's check of grants | Stricter: they add a rule that tokens are unique |
