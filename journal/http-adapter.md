# gRPC and HTTP/JSON over a protocol that assumes a stateful client

The native client orders its request IDs, keeps one connection, and cancels what it abandons. A caller with curl does none
of that, and may reach another gateway on each call. The options in the first five sections were reasoned about, not
measured.

## Where the session lives

Running the Go client inside the gateway would reuse all of its logic, but would tie a session to one gateway and renew
it after the caller had died. Instead the handle carries the session ID, incarnation, TTL and namespace.

Closing an in-process connection sends `DISCONNECT` for its waiting sessions, so with one per HTTP connection, each curl
exit could cost the session's other waiters their positions. One per identity has no caller address for the audit log
and evades `max_connections`. Both are used: the shared one for sessions, the caller's own for everything else.

## Request IDs

`Request.unordered` was meant for this adapter, but alone it can leave an orphan grant: an `ACQUIRE` is applied, its reply
is lost, the adapter cancels, and the router's retransmission acquires again. Ordered IDs from the wall clock prevent
that, but a gateway whose clock is behind, or that is far from the owner of a busy session, would get `RETRY` forever.

The first four attempts are ordered and later ones are not. An unordered attempt is awaited even if the caller has gone,
so the router has stopped retransmitting before the `CANCEL` is sent. What remains is an unordered duplicate that the
network delays past the `CANCEL` or `RELEASE`. It holds the lock until the session ends, and never makes two holders.
Unordered attempts were later removed: see finding 6 in `safety-review.md`.

## Canceling on behalf of the caller

The plan was to cancel every abandoned acquisition. With a caller's `acquire_id` that breaks mutual exclusion: the caller
gives up on gateway A, repeats the call at B, gets the grant, and A's late `CANCEL` releases it while the caller works.

A `CANCEL` with the ID just above that of the last `QUEUED` answer would be safe, but any other command of the session
would defeat it. The rule chosen is predictable: the gateway cancels only IDs that it generated and never revealed.

## Learning of the grant

`EVENT_GRANTED` goes to the connection that the session used last, which may be at another gateway. A watch would work
anywhere, but wakes every waiter on each handoff and misses a waiter that was dropped. A waiting call therefore renews
every 200 ms and compares `notification_count`. An event only prompts another `ACQUIRE`. That costs one commit per
handoff, and gives the token and its validity in one answer.

## Validity after a wait

The caller counts from its send time, so the gateway adds the time waited. It must shrink that by the drift bound, 18% by
default. After a wait of 5.5 TTLs the correct validity has run out on arrival, so the caller must renew.

## Speed

The worst gap was gRPC with 64 callers: 361 µs per cycle against 69 µs for the native client. A profile of small reads had
18% in gzip, because Connect compresses every response by default, and under 3% in the adapter. Responses below 32 KiB are
now sent as they are. Processor time per cycle in µs, for client and servers together, with 64 callers and GOMAXPROCS 4, in
alternating runs at a load average of 50 to 100:

| | gzip always | gzip from 32 KiB |
|---|---|---|
| gRPC, 16 B | 1068, 833, 1247 | 924, 736, 789 |
| gRPC, 4 KiB | 1129, 1183, 1148 | 980, 1009, 1027 |
| JSON, 16 B | 814, 745, 990 | 623, 628, 744 |
| JSON, 4 KiB | 954, 950, 1143 | 863, 795, 745 |
| Native, 16 B (unchanged code) | 179, 161, 141 | 153, 116, 167 |

The guess that gzip explained the gap was wrong. Most of the rest is scheduling and system calls in `net/http`, on both
sides. Two more changes were tried on gRPC, and dropped because neither was distinguishable from noise (wall µs per cycle):

| Variant | Runs |
|---|---|
| As committed | 448, 362, 301 |
| No deadlines per request | 440, 390, 404 |
| The server's socket writes coalesced by a goroutine | 415, 266, 453 |

### Client or server

gRPC still reached 4,400 cycles/s where JSON reached 11,700. The benchmark's client used `net/http` too, so it was a
suspect. With a grpc-go client the gap remained. In a blocking profile, handlers spent half of their time waiting for the
owner, and nearly all the rest inside `net/http`. It has one goroutine for all frames of a connection, and starts and
awaits another for each header frame and each flush. A gRPC response has two header frames. Our own share was three
deadline messages per call to that goroutine.

All runs shared their 8 cores with a simulator, at a load average of 40 to 150. Cycles/s with 64 callers on one grpc-go
connection, in three alternating rounds:

| Server | 16 B | 4 KiB |
|---|---|---|
| Unchanged | 2884, 3785, 3981 | 2481, 3372, 3112 |
| Flow-control windows of 4 MiB | 2931, 4111, 2799 | 2654, 4451, 2686 |
| No deadlines | 3110, 4611, 3310 | 2826, 5606, 3088 |
| Socket writes batched by a goroutine | 2771, 5370, 3095 | 2416, 5802, 3086 |
| Both of the last two | 3095, 5218, 4028 | 3113, 5724, 3939 |
| A grpc-go server (prototype) | 5683, 10179, 5638 | 4701, 9079, 4328 |

Both together looked like a gain of 30%, so both were built in full and timed in 17 shuffled rounds. Setting a deadline
only once it has passed gave median ratios of 1.06 (16 B) and 1.09 (4 KiB), and won 23 of 34 pairs. It is kept. Batching on
top of that gave 1.00 and 1.00, and is removed; commit 4d1c723 has it, for a test on idle cores. The last comparison of old
and new does not separate the gain from the noise:

| Client | 16 B, old | 16 B, new | 4 KiB, old | 4 KiB, new |
|---|---|---|---|---|
| JSON | 4312, 5413, 4486 | 3793, 5370, 4659 | 3445, 4123, 3870 | 3751, 3310, 3580 |
| grpc-go | 2894, 4423, 2859 | 2782, 3229, 3020 | 2484, 2902, 2994 | 2783, 3528, 3781 |
| grpc-go, 8 connections | 3694, 4338, 4155 | 3358, 3790, 4510 | 3381, 3567, 4635 | 3814, 3440, 3373 |
| gRPC on `net/http` | 2973, 2803, 2984 | 2693, 3369, 2769 | 2217, 2157, 3473 | 3166, 2776, 2386 |

So the cause is mostly the server's HTTP/2 library, and only grpc-go removes it, with about twice the throughput. It was
not adopted. It takes over a whole connection, and one HTTP/2 connection may carry gRPC, JSON and `/readyz`, so it needs
an address of its own, and a second implementation of the limits, errors, health and reflection.

### Again on 12 otherwise idle cores

Thousand cycles/s of 64 callers on one connection, in three alternating rounds. The commit "Try three ways to serve gRPC faster on one connection" has the variants.

| Server | 16 B | 4 KiB | CPU per cycle with 16 B, client included, µs |
|---|---|---|---|
| Native protocol | 27.2, 27.1, 25.3 | 17.1, 17.0, 12.4 | 125 to 137 |
| gRPC, unchanged | 6.2, 5.9, 6.2 | 6.4, 6.8, 5.7 | 969 to 1,025 |
| Socket writes batched | 6.3, 5.9, 5.9 | 6.6, 6.6, 5.4 | 958 to 987 |
| No flush before the trailers | 6.6, 6.3, 5.8 | 6.8, 6.8, 6.1 | 916 to 999 |
| Both | 6.6, 6.0, 6.1 | 6.5, 7.0, 6.0 | 961 to 1,000 |
| grpc-go on its own port, with no limits or error mapping | 15.3, 16.9, 11.8 | 13.8, 15.8, 11.5 | 384 to 497 |

**Wrong guess: the busy machine had hidden the gain of batching.** The rate does not depend on the size or on the number of system calls. The connection's one goroutine
takes about 80 µs per call, which bounds a connection at 6,000 to 8,000 cycles/s. grpc-go shows the protocol's own limit: 0.6 to 0.9 of the native rate.

It was again not adopted. Selecting the library by a connection's first request would break a proxy that sends JSON and gRPC on one connection, and grpc-go
has no equivalent of the transfer deadlines. Eight connections reach the same rate today (15.1 and 12.3), and all four client libraries use the native protocol.

## A Cancel that overtakes its Acquire

A `Cancel` for an ID that the owner had not seen answered OK, and the `Acquire` then took the lock. So did a delayed copy of
an `Acquire` whose repetition had been granted and released. `TestOvertakenAcquireHasNoEffect` failed in all 8 such cases, at
one gateway and at two. `CloseSession` was already safe, because a handle names an incarnation. The options, reasoned about:

| Option | Objection |
|---|---|
| Canceled IDs at the gateway | Misses a second gateway and a restart |
| A precondition that the gateway reads first | Misses a delay before the gateway |
| One highest ID per session, or a window above a floor | Exact and small, but refuses random IDs, which the API allows |
| Every ID until the session ends | A long-lived session reaches any limit |
| Chosen: the latest 1,024 ranges of consecutive IDs | Exact for a counter; random IDs are protected for 1,024 acquisitions |

An ID is recorded when its acquisition starts, not when it ends. That needs no flag in locks and waiters, and no work in a
release. `LOCKED` records nothing, because a caller may poll with one ID. The price: a waiter that was passed over needs a new
ID. Only requests with `single_use` touch the record, so old logs replay as before. An old replica would ignore the field and
diverge, so the changelog forbids such calls during that one upgrade. `BenchmarkUsedIDs`: 53 to 61 ns per acquisition with a
counter, and 9.3 to 11.6 µs with a full record of 16 KiB.

Three more wrong answers turned up. A `Cancel` ended the local waiting call with `CANCELED` even if the `Cancel` was then
refused. A call that a repetition replaced said `CANCELED` while its acquisition was queued. A call that was canceled at
another gateway waited for all of `wait_ms`, and then said that it was still queued.

## One session's request IDs broke the others

A session whose last ID was 2^63-1 raised the counter of the identity's shared connection. A new session then got an ID
above 2^63, and failed at every other gateway. `TestRequestIDAtLimitAffectsOnlyItsSession`. The options, reasoned about:

- A limit alone only moves the problem to that limit.
- A counter per session repeats IDs on the connection. Responses are matched by ID and can arrive twice, so a late one could
  give another session's token to a caller.
- A session ID in every response changes the router and the replicas. A connection per session uses up `max_connections`.
- Chosen: even IDs follow the clock and nothing raises them. A session that is ahead gets odd IDs, which stay unique through
  one counter per block of 2^20. A block is dropped only after the clock has passed it.

`TestSessionWorksAfterHigherRequestID` lost its case for 2^64-1, which gateways now refuse. The new test replaces it with
2^63-1 and two gateways, and `TestRaisedSessionDoesNotAffectAnother` covers a stored 2^64-1.

## Requests that the HTTP library resends

A resent `Acquire` without `acquire_id` was told that the lock was taken, by its own session. With an ID, a delayed copy could take the
lock after another copy had returned `ABORTED`.

| Option | Result |
|---|---|
| The gateway sends `CANCEL` after `LOCKED` | Unsafe: another copy may have been granted and delivered in between |
| The owner records the ID with `LOCKED` | Chosen, from format version 3 |
| A call without an ID gets its session's existing grant | Unsafe: two threads that share a session would both hold the lock |
| Deprecate calls without an ID, and name the token if the session holds the lock | Chosen. A delayed copy of a deprecated call can still orphan the lock after a release or `ABORTED` |
| Reject calls without an ID | Safe, but it stops every existing caller, including the documented example |
| Derive `acquire_id` from the content | Unsafe, like the third option |
| The owner records a hash of the content, and the gateway still draws the ID | Built in 9e5f701, and removed. A script with one session per job keeps working. A loop without IDs fails in its second round; its calls are byte for byte those of a delayed copy, so no design can accept them safely |

The hash was removed because of what it trades. Every released caller that acquires and releases one lock in a loop without IDs would have
stopped at the upgrade, with certainty, to prevent a rare orphan that one field prevents too. The same holds for a `Proclaim` that returns
to an earlier value, and for a `ForceRelease` without a token. `Proclaim` keeps its new `sequence`, which takes a lock record from 80 to 88 bytes.

## The numbers became required

Deprecation left the wrong answer in place: a copy of an `Acquire` without an ID that arrived after the `Release` took the lock again, and the
shortest call was the unsafe one. The table above has no design that accepts such calls safely. Of the two that are safe, the content hash fails
a loop in its second round, in production, while a required field fails the first call, in development, with the correction in the message.
So the three numbers are required (`TestCallWithoutItsNumberHasNoEffect`). The previous release accepts them, so callers can change before the upgrade.
That also deleted the gateway's own cancellation, its background retries and the read that told an own grant from another's.
