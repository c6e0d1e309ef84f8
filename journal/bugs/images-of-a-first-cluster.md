# Images from before the first start omitted the wait

- **Found by** an independent model-run test of the operator's tools, on real processes.
- **Symptom.** Every disk was imaged after `init --first-cluster`, and later reverted. The cluster granted 2.6 s after the boot. Two holders overlapped for up to 47 s, and a minimum hold was lost.
- **Cause.** The statement was stored on the disk, so it held for every start from that store.
- **Fix.** `init` leaves a marker in memory, which a voter's first process consumes. Without a majority of such voters, the leader repeats the round as for an unproven log.
  That uses the existing entry, so it needs no format version, and it also covers images that 0.7.0 initialized.
- **Rejected.** The kernel's boot ID on the disk: a recreated container keeps it. A time limit after `init`: a revert can come sooner than a deployment ends.
  The leader's marker alone: a voter that never started keeps its own.
- **Tests.** The scenarios `first-cluster-images` and `first-cluster-images-beside-new-voter`, and `TestStartMarkerIsConsumedOnce`.
- **Cost.** If half of the voters reboot or restart before the first round ends, or `init` runs in a container without the markers' volume, a new cluster waits as after a power failure.
  That is about 26 s, 6.1 min for `long.` namespaces, and the wait for lost minimum holds.
