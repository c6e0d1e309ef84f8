# The history checker

The simulator checks the state machines. This checks the built product from outside, through the public Go client. Its
rules come from the requirements and the docs; `docs/contributing/fault-testing.md` lists them.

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

## Independent check of commit 6564519

`make check-faults` with 90 s of faults and wall-clock jumps, two runs at a time on 10 cores. Each seed ran once, and every
run passed all rules, liveness and coverage included. A fault is skipped if the cluster's state does not allow it.

| Seed | Replicas | Records | Grants | Epoch changes | Faults (skipped) | Violations |
|---|---|---|---|---|---|---|
| 2 | 3 | 110,868 | 17,767 | 19 | 46 (4) | 0 |
| 3 | 3 | 118,570 | 18,759 | 15 | 40 (7) | 0 |
| 4 | 3 | 104,514 | 16,596 | 12 | 38 (9) | 0 |
| 7101 | 5 | 93,351 | 15,918 | 14 | 48 (4) | 0 |
| 7102 | 3 | 128,462 | 21,058 | 12 | 41 (6) | 0 |
| 7103 | 3 | 143,329 | 23,496 | 22 | 41 (5) | 0 |

| Promise | Rules |
|---|---|
| P1 one holder | `mutual-exclusion`, `forced-release`, `atomicity` |
| P2 rising tokens | `token-order` |
| P3 durability, against process kills only | `visibility`, `linearizability` |
| P4 linearizable reads | `linearizability`, `listing`, `watch` |
| P5 loss notice, but not service during a split | `loss-notice` |
| P6 handover | `handover` |
| P7 fencing | `ledger` |
| P8 faults cost only time | all of these, `unexplained-grant`, `scenario` |

`make simulate`, which adds power loss and frequent snapshots, found no violation in 2,000 runs with 98,941 grants. The
README's commands worked in a fresh clone: a takeover took 19.2 s, and a side of two regions granted a lock during a split.

Two changes to the tests were reviewed:

- **`--paged-listings` (5984b4b).** The default accepts nothing that it rejected before. The option matches `ListPage`'s
  contract: it still rejects the repetition or omission of a grant that lasted throughout the listing.
- **One client proxy (b9183dc).** It is as strict: forwarding stops before the cut ends, so `retried-release` still loses
  its response. In a temporary test, 1,000 drops delivered no stalled byte and closed both ends.

The changes to renewal alignment, timeout scans, admin preconditions, `existing_only`, snapshots and the rejoin timeout were
read, and no safety defect was found. `--wall-clock-jumps` affects only the servers, so a temporary test gave the client core
20,000 random wall times. None changed a deadline or delayed a renewal beyond TTL/5 + 10 ms.

## Independent check of commit ad91d07

The check was repeated after 217e002 removed renewal alignment: `make check-faults` with 90 s of faults and wall-clock
jumps, two runs at a time on 10 cores. Each seed was new and ran once. All 75 sessions passed the liveness check in each run.

| Seed | Replicas | Records | Grants | Epoch changes | Faults injected | Faults skipped | Violations | Verdict |
|---|---|---|---|---|---|---|---|---|
| 8201 | 5 | 90,765 | 13,507 | 16 | 44 | 5 | 0 | passed |
| 8202 | 3 | 106,468 | 16,690 | 23 | 38 | 4 | 0 | passed |
| 8203 | 3 | 98,686 | 15,988 | 16 | 48 | 5 | 0 | passed |
| 8204 | 3 | 93,907 | 15,040 | 14 | 37 | 6 | 0 | passed |

A review of 217e002 found no safety defect. It changes only `renewalPhase`, which keeps its random, non-negative initial
value, so renewals are still scheduled at most TTL/5 + 10 ms apart. Deadlines count from the send time and do not depend on
the phase, and a reconnect still schedules an immediate renewal. The deleted test exercised the removed `AlignRenewals`.
The simulator was not rerun for this check.

## Independent check of commit ec91725

This followed the changes to rejoin, retransmission, the group's format version and the gateway's sockets. The seeds were
chosen beforehand and each ran once, on 5 or 6 cores, up to six at a time. The rules for P1 to P8 are those listed above.
Every run passed. All 75 sessions passed the liveness check, at most 14.1 s after the last recorded fault.

| Seed | Variant | Records | Grants | Epoch changes | Faults injected (skipped) | Disk wipes | Old-disk restores | Rejoins | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 9301 | | 227,859 | 38,140 | 41 | 93 (11) | 3 | 2 | 5 | 0 |
| 9302 | 5 replicas | 170,664 | 27,153 | 37 | 90 (10) | 2 | 2 | 3 | 0 |
| 9303 | | 234,868 | 38,492 | 29 | 84 (8) | 3 | 2 | 4 | 0 |
| 9304 | | 214,969 | 33,203 | 24 | 82 (12) | 3 | 2 | 3 | 0 |
| 9305 | 5 replicas | 150,526 | 23,880 | 30 | 81 (11) | 2 | 3 | 6 | 0 |
| 9306 | | 225,141 | 35,093 | 22 | 79 (15) | 3 | 3 | 5 | 0 |
| 9311 | upgrade | 225,930 | 36,525 | 36 | 100 (11) | 1 | 1 | 1 | 0 |
| 9312 | upgrade, clients of 2a54439 | 248,415 | 40,141 | 27 | 96 (13) | 0 | 0 | 0 | 0 |
| 9313 | upgrade, 5 replicas, 4 min | 405,160 | 69,326 | 48 | 138 (9) | 1 | 2 | 1 | 0 |
| 9321 | mixed, 4 min | 344,164 | 55,838 | 47 | 126 (15) | 1 | 3 | 3 | 0 |
| 9322 | mixed, 4 min | 338,956 | 55,124 | 37 | 123 (18) | 3 | 2 | 2 | 0 |

- The first six are `make check-faults`: 3 minutes of faults, with wall-clock jumps. The others have no wall-clock jumps.
- **Upgrade** is `--upgrade-from` with a build of 2a54439. Each restart counts as a fault.
- **Mixed** used a temporary wrapper that upgraded one or two replicas of each group and one witness. The process and disk
  faults then hit groups with both releases, and the other nodes were upgraded before the liveness check. So these runs
  check safety with mixed versions, but not liveness.
- Each of the five runs with two releases logged five raises of a group's format version.

On the same commit, random simulator seeds 0 to 99,999 had no violation (4,959,409 grants, 1,204,361 elections, 182,476
damaged disks), nor did seeds 0 to 49,999 of `random-rejoins`. `make mutation` caught 68 of 68.

## Not covered

- gRPC, HTTP and TypeScript callers. So `single_use`, the rule that format version 2 adds, is in no checked history, and
  the simulator does not set it either.
- Real packet loss. The WAN emulator is a TCP proxy, so it does not trigger the switch of congestion control.
- Availability during faults. Liveness is checked only afterwards, so a slow takeover passes.
- Regional snapshots are not forced, and the load is light for their 64 MiB interval.
- Membership changes, backup and restore, clock rate errors, and power loss in the local run.

## A second check, with reboots, rollbacks and the upgrade

The rules had not been weakened since the release. The rule for a namespace's token order had become stricter: it compares all tokens, and
not only epochs. But the schedule never removed a marker, restored more than a minority of disks, or ran voters inside replicas, and no run
required that an upgrade keeps its locks. The run of `go test` keeps its former faults and seed, with `--reboots=false`.

### First round

| Run | Grants | Result |
|---|---|---|
| Seed 9101, the former faults | 9,692 | No violation |
| Seed 9103, upgrade under faults | 17,193 | No violation |
| Seed 9105, reboots and group rollbacks | 18,032 | No violation |
| Seed 9102, 5 replicas, 3 voters, rollback of every disk | 11,308 | 75 liveness violations: every old watch had ended |
| The same, with a workload that reopens those watches | 3,979 | No violation |
| Seed 9104, planned upgrade, load average above 1,000 on 32 cores | 12,596 | **41 of 50 long holders lost their locks**; no safety violation |
| The same executable and seed, load average about 140 | 14,233 | All 50 kept their locks |

The watches had ended as documented, with "has lost its sessions", so the workload was wrong for the new fault. It reopens a watch only after
that error, and only in a run with reboots or rollbacks.

The locks were lost from 6 s after the global upgrade, which suggested the change of acceptors. But no read failed for a lapsed lease. All five groups
lost their leaders, the median read took 3 to 4 s, and two clusters on that machine without an upgrade logged silent links in the same ten seconds. So the probable
cause is CPU starvation. That the new acceptors' traffic added to it is not ruled out. In the second run, each lost grant belonged to a scenario that
cuts off or pauses its holder, or followed a forced release.

### An operator with the CLI

These ran on the dev cluster with the default timing, and holders that logged their token five times per second. No holders overlapped, and every token rose.

| Steps | Result |
|---|---|
| Raise the duration to 1 min after a backup, and restore with the holder's region last | The successor started 94 s after the holder ended. A duration of 2 min is rejected |
| Restore that backup again; `init` without a backup; `init` only the voters | The next grant came after 77 to 86 s. Old watches and queued commands exited with the cause |
| The same with a new certificate authority | **A watch hung and kept showing the old holder.** Fixed: the dial loop ended the call, but only a session's timer ran its completion |
| Restore a group's three disks, with and without a reboot | The next grant came after about 19 s |
| Read a new namespace from a cut-off region; restart an isolated region with a pinned namespace; restart a watch's region | Unavailable; it served; the watch continued |
| Attest running nodes as destroyed; delete a namespace that is in use | Rejected |
| Restart four voters with a witness down; restart a voter in a split; rebuild an attested voter and split | No lock lost |
| Restart two of three replicas, with the third down | A grant within 3 s, and no lock lost |
| Cut off a region with a voter down elsewhere; the same after lowering the duration | Takeover after 18.7 s and 18.9 s |
| Split the cluster during 12 moves, 150 ms apart | **2 namespaces stayed frozen until the heal** (5 on the overloaded machine), and their holders lost their locks. The source had surrendered them, which is the documented window |

### A member that missed a restore

A review of the timeline rules found that they covered only a member without a marker. Take a member that is cut off while the other two return to images
and are attested. It returns with its marker and terms of a later timeline, wins the election with a proven history, and lacks what the group has committed since.
`TestMemberThatMissedARestoreLosesNoEntryOfAProvenHistory` fails without any one of four guards:

1. A vote for a log of a later timeline than the voter knows is unproven.
2. So is a recovery whose floor is in a later timeline than a majority has.
3. A leader that resumes from a pause and learns of a new incarnation steps down, because it would need no vote.
4. A candidate whose term is in a timeline that its log lacks starts another one. Otherwise the absent member's log is never replaced.

The first version of that test passed with each guard removed, because the restored members were nearly always superseded and recovered as unproven.
The fourth guard first applied only to proven candidates, which left 5 of 1,200 cases diverged; now none of 2,400 is. The Promela model has none of the four.

Not closed, and found only by reading: a member of a replaced history that stopped between the first entry of a timeline and the commit of that
timeline's ID, a few ticks later, is not recognized if the restored group uses the same number.

### Second round

| Run | Grants | Result |
|---|---|---|
| Seed 9201 | 24,897 | **1 `handover` violation** |
| Seed 9203, 3 voters | 23,597 | **2 `handover` violations** |
| Seed 9202, 5 replicas, 3 voters, rollback of every disk | 9,973 | No violation |
| Seed 9204, upgrade under faults | 32,986 | No violation |
| Seed 9205, planned upgrade | 13,453 | All 50 kept their locks |
| Seeds 9201 and 9203, the same servers and the corrected recorder | 39,133 and 41,254 | No violation |
| Seed 9206 and planned upgrade 9207, after a routing fix | 32,859 and 16,199 | No violation; all 50 kept their locks |
| Seed 9208 and planned upgrade 9209, after a transport fix | 20,212 and 17,301 | The same |

The three violations were the only three CLI holders of those runs whose commands were terminated. `meridian lock` does that before the deadline, and then
releases the lock. The recorder omitted that release, so a regrant within the validity of an earlier token validation looked like an early expiry. Each
successor started 0.1 to 1.2 s after the command was last seen running. The recorder now writes a release with an unknown outcome from that instant, and with
those three records the two recorded histories pass. The nine other runs have 223,370 grants.

## Coverage on two CPUs

On two CPUs, a 35 s run failed only its coverage rule, with 5 of the required 10 proclamations. It had 625 of the required 500 grants, and three scenarios had succeeded
exactly once, so raising the share of proclamations would have left the other counts as close. The faults and the load now continue until the counts are reached, for up to
3 minutes more. No limit changed.
