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

A grpc-go server, which has its own HTTP/2 transport, was not tried. It cannot share an HTTP/2 connection with `net/http`.
