# The cost of an idle cluster and of light traffic

An idle five-region cluster used about 0.9 core, `scenario mixed` 392 µs per operation against a target of 200, and renewals 0.46 core per region against
0.25. A hot lock made 1.6 times ZooKeeper's handoffs instead of 2.5. **The idle cost has halved. The three targets are still missed.**

## Idle

The 22 servers of `meridian dev` woke 22,000 to 26,000 threads per second, and half of those were Go's monitor thread. A Go timer wakes that thread, the thread in
the network poller, and a third one for the goroutine that it readies. After an ordinary system call, the monitor thread also polls every 20 µs.

Three alternating runs of 4 s on two cores of a busy machine, from each thread's `schedstat`. Each row includes the earlier ones.

| Change | Cores | Wake-ups/s, thousands |
|---|---|---|
| None | 0.82, 0.77, 0.92 | 24.9, 22.0, 26.3 |
| **One `timerfd` ticks all actors of a node** | 0.72, 0.51, 0.64 | 17.1, 10.1, 19.8 |
| **The reader writes a ping's answer itself, and reads `TCP_INFO` with a raw system call** | 0.43, 0.45, 0.43 | 6.6, 7.8, 11.4 |
| The timer fires every 100 ms, and messages cause the other ticks | 0.33, 0.34, 0.35 | 5.2, 5.2, 5.2 |

The spread probably comes from datagram copies, which a short stall activates for 10 s, and which use Go timers. The last row was rejected: a follower
would notice a frozen leader up to 80 ms later. It is also about the most that actors without periodic ticks could gain.

The `timerfd` [had been rejected](renewal-cost.md) because its ticks could wait behind busy sockets. Now each pass of an actor checks whether a tick is due, so only an
actor without input depends on the timer. A review found that one long pass would still stop the ticks of the idle actors, so three timers take turns. That build used 0.29, 0.27, 0.34 core.

What remains is 1,100 ticks and 1,900 messages per second, besides link pings: 570 heartbeats and their responses, 570 delay probes, 470 leader and directory
polls, and 260 for leases. A wake-up with its cold caches costs about 60 µs on this virtual machine, so those alone are 0.2 core. Each interval sets how fast some failure is detected, and none was lengthened.

## Mixed traffic

One run on an otherwise idle 32-vCPU machine switched variants every 3 s, and measured the last 2 s of each
(commit "Prototype ways to commit with less CPU at light load"). All 15 replicas share one disk.

| Variant | µs per operation | Acquire p50; p99, ms | Entries/s |
|---|---|---|---|
| An entry for each batch; three samples | 463, 450, 452 | 3.5 to 4.0; 13.3, 19.5, 14.3 | 9,300 to 9,900 |
| At most two entries in flight | 413 | 3.6; 9.2 | 5,700 |
| At most one; two samples | 432, 436 | 3.7 to 3.8; 12.8, 10.2 | 3,700 |
| One, and raw system calls for the log write | 381 | 3.8; 10.8 | 3,600 |
| One, and two Go processors instead of four | 392 | 4.4; 13.3 | 3,400 |
| One, and the second follower gets its entries every 4 ms | 400 | 4.0; 8.2 | 3,500 |
| One, and gateways read their sockets every 2 ms | 409 | 4.9; 9.7 | 3,600 |
| Entries and read confirmations every 2 ms | 382 | 4.0; 7.7 | 2,400 |
| Both intervals at 2 ms | 358 | 4.9; 8.2 | 2,500 |
| Both at 3 ms, the second follower at 8 ms, and two processors | 227 | 5.9; 10.2 | 1,700 |

Even the last row misses both targets. Its timers would also make each call of a blocking caller take at least 3 ms instead of 0.7. A raw system call blocks the garbage collector,
so a stalled disk would stop the whole process. A delayed follower cannot hide a slow moment of the other.

**Chosen:** the leader proposes no small entry while its own log write is in progress, unless the followers have committed the earlier ones or 2 ms have passed. Such an
entry would have waited for the next sync anyway, so this needs no timer, and changes little where the network is slower than the disk. By itself, in one region at 30,000 operations/s, alternately:

| | µs per operation | p50, ms | p99, ms |
|---|---|---|---|
| Before | 125, 124, 127 | 1.29, 1.38, 1.71 | 3.6, 3.1, 3.8 |
| After | 125, 118, 116 | 1.57, 1.37, 1.34 | 3.2, 3.3, 3.8 |

**Wrong guess: the cost is per commit.** A quarter of the entries and half of the syncs saved only 15%. The profile is flat: 21% socket calls, 20% Go's scheduler, 5% waking other threads, 11% the log write, and 7% applying.
An operation causes 5.7 thread wake-ups. When the same load saturated 12 cores, so that threads rarely slept and every batch was large, it still cost 204 to 228 µs in every variant. That is about the floor of this
design, and it came with medians above 8 ms.

Alternating runs against 578a659, with all other changes since then, in µs per operation and ms at p99. The host withheld 13 to 34% of the CPU in the first two pairs, and 4% and 1% in the last.

| | First | Second | Third |
|---|---|---|---|
| 578a659 | 238; 262 | 313; 139 | 454; 12.8 |
| This work | 343; 55 | 250; 147 | 431; 12.3 |

Only the last pair says anything, and its 5% is within the noise. The others show again that a starved server looks cheap.

## Renewals

One run of `renewals` on 12 cores of a busy machine used 0.37 core per region, 0.31 when synchronized, and wrote no log in any phase. A profiled run before the prefetching of
[shared renewals](expiry-across-terms.md) and the change to pings used 0.65, but the machine was busier, so the two are not comparable. On a host that withheld a third of the CPU, `renewals-1000` used 0.62, and both scenarios exceeded their
100 s timeout. Client sockets alone take 0.17 core and the idle work 0.08, so the target leaves nothing for the renewals themselves. The [earlier entry](renewal-cost.md) has the other designs.

## The hot lock

The same prototype and machine, with one run of 2 s each:

| Variant | Handoffs/s | Server µs per handoff |
|---|---|---|
| Unchanged; first and last run | 859, 958 | 2,631, 2,389 |
| One entry in flight | 853 | 2,222 |
| The second follower gets its entries every 4 ms, so two syncs share the disk | 890 | 2,041 |
| Raw system calls for the log write | 996 | 1,847 |
| All three | 956 | 1,266 |
| No sync at all, as a bound | 1,517 | 1,388 |

The target is about 1,450, so even free syncs would barely meet it: the six hops between sleeping threads take 0.66 ms, and the sync 0.4. With
[polling threads](event-loops.md), the hops shrink, but the acquire p99 suffers.

A handoff to a waiter that has been silent for 250 ms still includes one round trip to it. Only that answer tells a live waiter from a
[frozen one](waiter-liveness.md). On a hot lock, 65 waiters share one round of probes.
