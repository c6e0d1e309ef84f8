# The history checker

The simulator checks the state machines. This checks the built product from outside, through the public Go client. Its
rules come from the requirements and the docs; `docs/fault-testing.md` lists them.

## Modelling a lease in a linearizability check

A lock also becomes free with no client call, by expiry or takeover. The options were reasoned about, not measured.

| Option | Objection |
|---|---|
| A nondeterministic model in which a lock may expire at any step | Accepts a lost grant and a second holder: each looks like an expiry. |
| Take expiry times from server logs | Trusts the system under test. |
| **One start and one end for each grant, with the end's interval taken from the client's deadline** | Chosen. |

The model is then deterministic, and "not before the deadline" is ordinary real-time order. Checking 151,639 records took
9 s on a loaded machine, parsing included.

A timed-out acquisition as a pending operation doubles the search each time, and a run has thousands. Instead each
acquisition has a unique value, and its grant enters the model only if a read saw it (600 to 800 in a run).

The client restarts an acquisition when its attachment ends, so even a call with a definite result can leave a grant
behind, and the API does not say when. Excusing every call would make the exactly-once and refusal checks empty. So each
session holds a private sentinel lock: if that is still valid after a call, no restart happened. With lock names that
change every 15 s, 77 to 79% of refused tries were checked in the long runs. Listing the sentinels also exposes an early
takeover on locks that nobody contends for.

## Product bug: congestion collapse of the peer transport

Seeds 2 and 3, each on 4 cores, failed liveness: 51 and 71 of 75 sessions had not recovered two minutes after the last
fault. No safety rule failed. The logs had tens of thousands of silent and recovered links, and in one run the WAN
emulator used up 20,000 file descriptors.

A link that was silent for 1 s started a TLS handshake every 400 ms and abandoned most after 1.5 s, and each incoming
connection started more. Once a restart or partition saturated the CPUs, links were silent because of the load, so the
handshakes sustained it. The overlap was meant for TCP's SYN backoff, so now only TCP connects overlap, and a link makes
one handshake at a time. Both seeds then passed with unchanged flags, at under 2,600 descriptors.
`TestSilentPeerGetsOneHandshakeAtATime` fails without the fix.

The cost: if a handshake's bytes are lost for good after TCP connected, the link retries after 15 s instead of 0.5 s.

## Can it fail?

Servers were built with one guard removed through `go build -overlay`, one run each.

| Removed guard | Result |
|---|---|
| The delegation lease check | 556 violations: handover, visibility, linearizability, token order |
| The expiry wait (0.9 TTL instead of 1.22) | 14 violations: mutual exclusion, handover, visibility, linearizability |
| ReadIndex | **Not caught** at first; then 3 violations in each of two runs |

The wrong guess was that reads waiting in a paused leader's socket were enough. Its successor's messages wait there too,
and can depose it first. The dev cluster has no faults within a region, so the run now puts a proxy before each replica
and holds those messages back. The first version held them until the reads returned, so a correct server refused every
read and the scenario never completed (seeds 5 and 6). It now holds them for two election timeouts.

## Runs after the fix

| Seed | Faults for | Variant | Grants | Epoch changes | Violations |
|---|---|---|---|---|---|
| 1 | 35 s | the Go test on 2 cores: 58 s, and 79 s with the replica proxies on a busier machine | 3,060; 1,509 | 6; 3 | 0 |
| 2 | 150 s | wall-clock jumps, no replica proxies | 23,566 | 27 | 0 |
| 3 | 150 s | no replica proxies | 19,797 | 18 | 0 |
| 4 | 120 s | 5 replicas, no replica proxies | 16,096 | 6 | 0 |
| 5 | 180 s | | 14,648 | 28 | 0 |
| 6 | 150 s | wall-clock jumps | 23,293 | 31 | 0 |
| 7 | 120 s | wall-clock jumps | 10,590 | 21 | 0 |

## Not covered

- Availability during faults. Liveness is checked only afterwards, so a slow takeover passes.
- Regional snapshots are not forced, and the load is light for their 64 MiB interval.
- Membership changes, backup and restore, clock rate errors, and power loss in the local run.
