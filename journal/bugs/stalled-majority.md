# Groups that cannot commit

**Found by** independent model-run tests of recovery and of the global tier.

**Symptom.** With the syncs of a majority stalled, a region granted nothing and was never taken over. `status` was healthy. Another region's takeover was "in progress" forever.

**Cause.** A leader renewed its leases after a `ReadIndex`, which needs heartbeats and no write. `status` counted every member that answered.

**Fix.** A leader times one uncommitted entry at a time. While that is older than 1 s it renews nothing, so slow disks only delay a renewal until the next commit.
After 5 s its state is `stalled`, as is that of a follower whose write takes as long. `status`, the alerts and `/readyz` then count it as down.

**Rejected.** Stepping down: holders would lose their locks in a stall that ends before the lease does.

**Limit.** A stalled group confirms no other region's expiry, so it counts as a second lost region for `any-peer`, and `status` names `no_confirmation`. A confirmation
promises that no replica of the group acknowledges that lease again, also after a restart, and that needs a commit.

**Cost.** A stall that outlasts the lease now ends the region's locks.

**Tests.** `TestGroupWithStalledDisksIsTakenOver`, `TestGroupThatCannotCommitIsReportedAsStalled`.

## Two cases that the first fix got wrong

An independent model-run test of the fix found both.

- Under load the timed entry waits for two syncs, so syncs of 6 s put renewals 12 s apart and ended locks. Any commit now permits a renewal: `TestEveryCommitPermitsALeaseRenewal`.
  Longer syncs still end the lease, because they cannot be told from a stall within the bound for a takeover.
- A stalled member still named its leader, which silenced two alerts. It names none now. A follower whose own disk works still does, so the rules now ask for the leader's own report: `alerts_test.yml`.
