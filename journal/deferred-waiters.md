# A request that only queues starts no log write

## Problem

A lock with 1,000 waiters changed hands about 830 times a second, although a lone caller's request takes 0.7 ms. The previous
holder's request to queue again reached the leader just before the next holder's release. It started a log write, and the release then waited for
that write and for its own.

## Design

The leader holds back an entry while all of its requests would wait behind another session's grant. They keep their order, and
share the entry of the next other command. No rule of the log changes, so replicas of different releases agree.

| Question | Choice | Reason |
|---|---|---|
| How long? | 4 ms, by a timer | It covers a handoff on separate machines. Only the `QUEUED` response is later, for which no caller waits |
| When is it decided? | At each flush, from the applied state | A release may be in flight when the request arrives. A decision on arrival would delay the grant of a free lock by the whole 4 ms |
| How many? | 8 requests | A gateway with many unanswered requests paces its batches, and would hold back the release |
| The first request of a session? | It is deferred too | Clients do not wait for the attach |
| Which timer? | A Go timer that is moved only to an earlier time | It is set at most once in 4 ms, and 1 ms of error is harmless |

## Results

Handoffs per second on an otherwise idle 32-vCPU machine, three runs each, from one binary with switches. This host was slower than that of the first figure above.

| Build | 1,000 waiters that queue again at once |
|---|---|
| Neither change | 687, 697, 785 |
| The deferral alone | 857, 881, 983 |
| [The cheaper sync](direct-log-writes.md) alone, buffered | 791, 827, 839 |
| Both | 995, 970, 1,009 |
| **Both, with direct writes** | 945, 1,001, 962 |

| Other holders, with the cheaper sync. The host withheld 1, 34 and 3 s | Without the deferral | With it |
|---|---|---|
| They queue again after a random pause of up to 200 ms | 898, 682, 784 | 998, 711, 810 |
| 8,000 waiters that never queue again | 958, 695, 793 | 946, 718, 777 |

The last row has nothing to defer, and shows the bound: a handoff now costs what one lone request does. That is six hops of about 0.1 ms, and the second
of three concurrent syncs on one disk. **The gain is 1.4x, and 2.5 times ZooKeeper's rate would need 1.8x.**

In a profile of that path, starting the write's goroutine, waking the runtime's monitor thread and growing a new stack took about 35 µs on a follower, and
reading the clock 35 µs on all three servers together. The rest is the kernel's sockets and wake-ups. Only [busy polling](event-loops.md) has lowered those, by
a quarter to a third, and it costs a core at light load. Offers cost one more commit per 64 handoffs here, so probing earlier was not built.
