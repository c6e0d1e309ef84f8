# End-to-end findings

`test/e2e` drives real processes through the CLI and the Go client. Most of its scenarios had never run on a cluster.
The load contends for one lock from several regions, checks at each grant that the previous grant is no longer valid and
has a lower token, and holds a second lock that must survive. It found no violation of mutual exclusion or token order.
It found five other bugs.

## 1. A short lack of CPU became a lasting outage

With two three-region clusters on 2 shared CPUs, a step that takes 12 s took 114 s and lost a lock. The logs had about
110 "the direct link is silent" lines per second for 90 s, and as many recoveries, with no fault injected.

A link whose ping is unanswered for 1 s dials a replacement. When the cause is CPU, the old connection answers a little
later and the new one is discarded, but its TLS handshake has delayed other pings. Handshakes were already limited to one
at a time per link. That bounds the sockets, but a link still makes one handshake for each silence.

To reproduce it, start two `meridian dev` clusters together under one `taskset` of 2 CPUs. The variants ran at the same
time on different pairs of CPUs, on a machine with a load average above 100.

| Variant | Seconds until `ready`, for both clusters |
|---|---|
| Dial after 1 s of silence | Neither within 50, in three runs. About 540 silences per second in the run that was counted |
| For 30 s after a late answer, dial only after 8 s of silence (chosen) | 17 and 21; 22 and 23; 19 and 21 |
| A silence timeout of 8 s for everything | 8 and 10, in one run |

The last is fastest, but a cut link would be relayed only after 8 s, which is most of a session's TTL. The chosen rule
leaves relaying, and the first redial, at 1 s. Its price: a connection that silently breaks within 30 s of a late answer
is replaced up to 7 s later. The remaining 10 s were not profiled; first redials and relay probes are the candidates.

## 2. Operator commands hung without a global leader

`namespace create` printed nothing for 90 s, where it should exit with 69. The audit log showed the same request every
3 s. The gateway refuses an admin request after 8 s, but the client sent every request again after 3 s, under a new ID,
and so ignored each refusal. Both sides passed their own tests. The client now waits for `protocol.AdminCallTimeout`,
which the gateway uses too. A shorter gateway timeout was not tried: a global election alone takes 2.5 s or more.

## 3. A move directly after `group add` was refused

`group add` returns at the commit, and a move needs the voters' reports that the destination renews its lease. The CLI
cannot see those reports, so `group add` cannot wait for them. The refusal now has a retry delay, and `namespace move`
repeats the request for up to 10 s. That also covers a region that has just reconnected.

## 4 and 5. Wrong exit codes

- `member add` and `member remove` of an unknown node exited with 73, not the documented 66.
- A refusal by `max_connections` exited with 69, not 71, and advised checking the endpoints and certificates.

## How many clusters run at once

| Bound | Result |
|---|---|
| 16 clusters on 32 shared CPUs | The test process, which hosts every WAN emulator, reached its limit of 20,000 file descriptors |
| 8 clusters | About 5,800 descriptors; 121 s |
| 3 clusters on 2 CPUs | Two five-region clusters started together, and neither test had ended after 105 s |
| A number of nodes (chosen) | A five-region cluster counts as 22, and a one-region cluster as 6 |

The first guess for the third row was plain overload, so the bound was lowered. The failure returned with 28 nodes, and
only then did the logs lead to bug 1.

With that fix and a bound of 36 nodes, the package passed in 421 s under `taskset` with 2 shared CPUs, in one run.
