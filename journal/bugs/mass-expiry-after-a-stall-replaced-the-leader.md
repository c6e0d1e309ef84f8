# A mass expiry on a slow link replaced the leader, and ended live holders

An independent model-run test at the limits let 300,000 locks with remote waiters expire in a `fast` namespace, while the owner's links stalled for 2 s and lost 3%.
On 7 CPUs for 22 servers, the group had up to 6 elections, and all 20 live local holders lost their locks.

**Cause.** A build that logs each pass of over 30 ms showed this chain:

1. At the end of a stall, the held datagrams arrive together. The servers then need 9 CPUs, and each of the leader's steps takes about six times as long.
2. Its passes were bounded by counts and bytes, not by time. One took 448 ms: 250 for timeouts, 108 for the secondary's replies, and 88 to apply.
3. A follower was elected. It applied its backlog and encoded the copy in one pass of up to 900 ms, and was replaced too. Each deposed leader replayed its log for 7 s.
4. The `fast` lease has about 600 ms to spare after a stall, which those passes used up.

**Fix.** [The leader's passes in a mass expiry](../passes-in-a-mass-expiry.md) has each change, with its figures.

**Tests.** `shared_probes_test.go` in `lockstate`, `step_time_test.go` in `regional`, `apply_slice_test.go` in `replication`, `heartbeats_test.go` in `server`, and `silence_test.go` in `redundancy`.
The scenario `fast-leader-killed-during-stall` covers the lease's margin without any load. It passed before too.

**Cost.** A leader whose thread hangs, in a process that still runs, is replaced after 1.25 s instead of 0.25 s.
