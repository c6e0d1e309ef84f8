# An independent check of the electors, the fences and `status`

This is an independent model-run check, on real processes and three shared cores. Its author wrote none of the code under test, but wrote the fixes below.

## Limits that no design removes

| Limit | Verdict |
|---|---|
| Work that ignores or delays its notice | Agreed. No library can preempt a thread, or a coroutine that never awaits |
| An interruption behind a `FileChannel` at the thread limit | Agreed. Only a reserved thread for each campaign helps, which halves their number |
| All supervisors of a command are killed | Agreed. No process is left, and each kernel mechanism breaks working commands |
| Two are killed, and `meridian lock` has inherited children | **Disagreed.** It still ran, and chose to spare the worker. This was then fixed |
| A slow reader of a watch | Agreed. It sends the same bytes as a prompt one, and delivered bytes cannot be recalled |
| Slow disks | Agreed for both tests, whose syncs take 4 and 10 s. The proposed limit of one second was too low for a stable leader, and was reworded. The failing seed at 10 s was not traced |
| Ignored signals | Agreed. Go keeps the earlier disposition only in `runtime.fwdSig`, and the linker rejected a reference to it |
| A delay spike reorders waiters | Agreed. Until it ends, a spike looks like a cut |
| A clock that omits a pause | Agreed. Any further check races with a pause that follows it. This applies to servers too |

The change that replaced those expected failures was read, not run. It keeps every safety check, and adds one of the passed waiter's position.

## asyncio

| Case | Before | Fix |
|---|---|---|
| The application replaces the task factory in a term | After a pause, all 8 aiohttp workers sent a new request, in 6 of 6 runs | The factory is set during each step only |
| A `TaskGroup` has aborted before the loss, and a child has discarded that cancellation | The child worked with no end, because a group cancels only once | While a member does not end, a descendant with an outstanding cancellation becomes a member |
| A member has canceled a worker before the loss, with the same result | The same | A member's `cancel` counts at any time |
| 50 nested groups | 19 steps after the loss | The 32 deferred steps restart at each change of members |
| A term ends with 5,000 tasks that each have a child | 3.5 s of the event loop, which also renews. It grew quadratically | Each descendant's `cancel` is overridden, instead of polling all after each step: 0.43 s |

Comparing only a member's own children would also be linear, but misses a child that another task has added to its group. A step now costs 6.2 µs instead of 5.7.
The second rule can cancel a shared pool's task, if its own timeout expires while a member of the lost term refuses to end.

**The late request.** A leader with 13 levels of groups and 8 workers was paused for 3 s at a TTL of 2 s, on Python 3.11, 3.12 and 3.13.
With the pause between two steps, no request was late in 54 runs, which included httpx, uvloop and a new connection for each request.
With a pause at a random instant of a busy loop, 7 of 24 runs had one late request, and none had two. So the pause falls into a step, after its check. Only a fence stops that.

Listeners that raised `ValueError`, `SystemExit` or `KeyboardInterrupt` in each of their three methods behaved as documented, and so did `close` in a listener.

## Java

**Interruptions.** The last of 20,000 came 6.1 s after the successor's grant. The cause was the threads that had already stopped: with their exits postponed, and nothing
else changed, it came 1.0 s before. So if more than 1,000 are lost together, each waits 3 s before it ends. Two runs then had margins of 1.4 and 1.6 s. No deadline is shortened.
With 20,000 threads in `awaitStop`, three runs on a busy machine had margins of 1.6, 0.6 and -0.6 s, so the promise stays at 1,000 threads.

**Blocking `onEnd` stages.** The JVM starts one thread in about 0.4 ms, so 10,000 cannot start in 2.2 s. The manual of 0.6.0 promised about 7,000.

| Option | Assessment |
|---|---|
| Start threads once a renewal is overdue | Loses no lock. But nothing shows whether a stage will block, so an outage could exhaust the memory or threads of a program that needs none. Not built |
| Reserve 0.3 ms for each stage beyond 2,000 | Late in 4 of 8 runs, by up to 3.4 s. 0.6.0 was late in none of 5 |
| **Reserve 0.4 ms for each stage beyond 2,000** | Chosen. At 10,000 it equals the 3 s of 0.6.0. The last stage started 1.3 to 2.0 s before the next grant in 3 runs |

Programs with fewer futures, listeners and campaign threads keep their whole deadlines. The reserved time also leaves two renewal intervals after each response, so it no longer loses locks on a slow link.

**Programs of 0.6.0.** Its Java tests and 75 of its Python tests ran against the new clients: 28 of 33 passed in Java, and 51 in Python. The others use the old asyncio signature or private names,
expect a known issue, or assert the reserved time or a stale prefix watch. The replacements of the last two kinds are as strict about safety.

## Fences

Six libraries in four languages shared six locks, with tokens around 2^53, 10^18 and 2^63, on Redis 8.8 and Valkey 9.1. Over 47,000 calls agreed with a model, through script flushes,
a SIGKILL with `appendfsync always`, eviction and the resharding of three nodes. Two PostgreSQL holders of 0.6.0 and two new ones wrote through the migration, and all 1,998 writes were in token order.

| Finding | Change |
|---|---|
| With a go-redis `Ring`, a stale token passed after `Advance`, because it routes by the first key | The Go fence rejects it. The other languages cannot recognize such a client, so the manual names them |
| After an eviction, the error advised changing the policy, which let a stale token pass | The error says to stop former holders first |
| Any role could block `CreateTable` with an advisory lock | It takes that lock only if the table is missing |
| The statement in the manual of 0.6.0 fails after the migration, as does a holder's `CreateTable` on a migration role's table | The upgrade steps say so |

## `status`

One script ran against five regions of 0.6.0 and of this build. Each fault showed on the first, and none on the second.

| Situation | 0.6.0 | Now |
|---|---|---|
| A cycle over two or three namespaces | `holder_renewing` | `deadlock_suspected` |
| A set's healthy leader | Advises looking for a deadlock | `holder_renewing` |
| A set's name | `free` | `prefix` |
| All leaders stopped | No warning after 7.5 s | A warning after 2.5 s |
| A global election while a region is down | "no global majority" in 16 of 30 reports | In none |
| A TTL after `set-duration 3s` | `15.0s` | `3.0s (requested 15.0s)` |

With stubs for their new names, seven of the nine new tests fail on the code before the fix. The other two guard against false reports, and pass on both.
