# The leader's passes in a mass expiry

## Problem

[A mass expiry on a slow link](bugs/mass-expiry-after-a-stall-replaced-the-leader.md) replaced the leader and ended live holders. On healthy links, one full wave in three had an election.

The first case has 300,000 locks in a `fast` namespace, with waiters in 31 remote sessions, and runs on 7 CPUs. A temporary build logged each pass of over 30 ms with its parts,
the events and datagrams per 500 ms, and the CPU time of every process per 250 ms.

## Findings

- The visits of waiters took 1.3 s of the leader's 1.4 s in ticks, in a wave on healthy links. Each probe's timeout visited all waiters of its session, and a periodic visit all of them each second.
- The leader sent 28,000 datagrams/s, also during a stall. When the stall ended, all processes together needed 9 CPUs for a second.
- In that second, an entry of 20 bytes that reclaims 4,096 records took up to 160 ms instead of 20. Every bound was in records or bytes, so a pass had several such steps.
- The lease is not the cause. In the simulator, 150 kills of the leader around a stall left the local holders at least 600 ms.

## Changes

| Change | Effect |
|---|---|
| 1. Probes are kept in the order of their deadlines | No tick visits a session's other waiters. A scan of 2,048 slots per tick remains, as a guard |
| 2. A native session with more than 8 waiters gets one probe in 250 ms | 30 probes instead of about 7,000 per 500 ms, and as few answers |
| 3. [Clients repeat waiters in slices](bugs/gaps-repeated-all-waiters-at-once.md) | |
| 4. A flush stops applying after 25 ms, a reclaim is sized for 5 ms, and the secondary's replies get 5 ms per pass | |
| 5. While no path answers, only control messages are relayed or copied again | 5,000 to 7,500 datagrams per 500 ms of a stall instead of 14,000 to 16,000 |
| 6. The search for timeouts halves its budget when it takes over 8 ms. A new leader's probe records grow by pages | Their slice had been copied in ticks of about 200 ms |
| 7. Another thread repeats the heartbeats during a long pass | Passes of up to 1 s cause no election |

The machine allowed few runs, so the changes were not measured one by one. The last build also has a cheaper start of the copy at a new leader.

| Build, on 7 CPUs | Elections | Live holders lost | Logged requests, thousands | The leader's longest pass, ms |
|---|---|---|---|---|
| Before | 4, 1 | 20, 0 | 1,231; 329 | not traced; 448 |
| 1 to 3 | 0, 5 | 0, 16 | 74; 546 | 277; 638 |
| 1 to 5 | 6 | 20 | 841 | 1,331 |
| 1 to 5, and the leader killed in a stall | 1 | 5 | 158 | 174 |
| **All** | 0, 0, 0 | 0, 0, 0 | 76; 74; 74 | 105 in the traced run |
| **All, and the leader killed in a stall** | 1, 1 | 0, 0 | 151; 144 | 149 in the traced run |
| **All, with `any-peer`; with `majority`** | 0; 0 | 0; 0 | 74; 75 | 69; 58 |

The third row shows that shorter steps alone were not enough: one preempted pass of 319 ms started the chain of elections.

| The full wave beside 6,000 operations/s, on 8 CPUs, one run each | Slowest regrant, ms | Other traffic's p99; its limit, ms | RSS, MiB |
|---|---|---|---|
| Before, `mass-expiry` | 92 | 15.4; 20.5 | 487 |
| All, `mass-expiry --policy fast` | 87 | 14.9; 27.7 | 348 |
| All, `mass-expiry-silent` | 93 | 13.8; 36.9 | 324 |
| All, `mass-expiry-large-holder` | 186 | **20.5; 9.2** | 156 |
| All, `mass-expiry`, on 16 busy CPUs | 91 | **15.4; 8.7** | not recorded |
| All, `mass-expiry-leader-kill`, on those; with `fast` | 119; 147 | 15.9; 16.4, with no limit | not recorded |

The lower RSS is from other changes. The wave raises it by 4 to 7%. The limit for the p99 follows a baseline of 5 s, which varies more than the p99 in the wave does.

On 32 cores with changes 1 to 3, other traffic's p99 was 23.6, 19.5 and 24.6 ms, against limits of 19.5, 18.4 and 15.4. So the first 20 ms of a backlog are now reclaimed
in entries of 512 records, unless commits are slow, and a tick probes the waiters of 2,048 locks. All rows of this table but the first two have that. It shows no clear gain there.

## The regrant that is 2 s late

The slowest regrant of a full wave was 2,027, 2,064 and 2,057 ms in three runs, in the last two with no election and with a p99 of 73 ms at most. That is the renewal interval plus the usual delay,
whereas a lost event would give any value. So the owner probably had one renewal more than the dying client had counted. The benchmark closed that client's socket
once it had read anything after its last write, and now waits until the grants' deadlines follow that write. **This is an inference:** one run that counted such clients had none.

## The scenario under `fast`

It reported 28,000 grants to dead waiters, because those waiters died up to 10 s after holders that expire after 4.3 s. It also expected the expiry up to 1.4 s too late, from the whole TTL's drift.
Now each dying waiter gets a random lock among those whose holders expire at least 750 ms after its death, and the expiry counts from the last renewal.
The number of dying waiters is the same. Under the other policies, that excludes only a waiter that dies over 9.4 s after its holder.

A first version took the last renewal from the socket with the most writes. That is the standby after a redirect, and gave false delays of up to 4.9 s.

## Not kept

| Design | Why not |
|---|---|
| No copies of data at all while the peer is silent | A step to a long constant delay then took 90 ms more than its test allows |
| No suspension of a waiter that is alone in its queue | It would need an offer instead, which costs as much. Not built |
| Releasing a part of one acknowledgement's responses | Later responses could overtake the rest. Postponing a whole reply is only a delay of that message |

## What remains

- Other traffic's p99 is not reliably within twice its baseline. Quiet clients renew together, so 3,000 locks expire in one tick. Those take the leader 11 ms, or 3.8 µs each, on the busy machine.
- A new leader with over 1 MiB of unacknowledged changes sends a whole copy. Remote grants then paused for 4 to 7 s.
- A redirected client repeats all of its waiters at once. 53 such clients raised other traffic's p99 from 21 to 41 ms for a second.
- The election in one full wave of three on 32 cores was never traced. The visits are its probable cause.
