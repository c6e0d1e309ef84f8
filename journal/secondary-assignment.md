# Assigning and activating secondaries

**Problem.** A `fast` takeover took 5 s, but ended every lock, also in healthy regions. Of 1,200 elections with electors in five regions, 960 lost a leader that could still run.

**Decision.** The global log names a secondary for each `fast` namespace, and a takeover activates its copy. `spec/secondary.pml` has 19 guards, each with a counterexample.

| Question | Options | Choice |
|---|---|---|
| How long is a remote deadline? | Its whole TTL whenever the lease runs; the lease's remainder plus an overrun | The overrun, as for long TTLs. A takeover without a copy then waits for 6.5 s plus drift instead of 10 s plus drift, and every existing wait already covers it |
| When does the overrun start? | With the policy; with each assignment; with the first assignment | The first. With the policy, a cluster of one region would wait 8 s longer for nothing. With each assignment, `takeover-after-failback` lost the holder in 5 of 12 seeds: the copy was complete 0.3 s after its assignment, before the holder had renewed with the overrun |
| What is the ID? | The log index; the branch ID plus that index | The sum. A log that is rolled back uses an index again, and nothing needs an order between IDs |
| Who finds a lost secondary? | The owner, by a heartbeat for each namespace; the global leader, by the group's lease | The leader. The owner reports only an outstanding chunk without progress, so idle namespaces cost no message |
| Is a copy activated after the residual validity? | Yes; no | No. Every holder has given up by then, and their sessions would block the locks for another TTL |
| Does a resumption end the ID? | Yes; no | No. The table is the same, and a new secondary would have to wait for the residual validity |
| Does a verifying round end it? | Only a fencing round; every round | Every round. A frozen log cannot replace a secondary, and the round may be waiting for that very group |
| Does a working copy move to a better group? | Never; after a hold-down | After it. Otherwise one outage leaves remote commands with a distant secondary for good. Each change opens half a second without a complete copy |
| Which elections get a remote standby? | Each whose standby is local; each whose leader is local too | The second. A remote leader keeps its term anyway, and each standby costs a preparation |

**Measured.** `fast-takeover` with 1,200 elections and a two-hundredth of the load, on four cores, one run: the 960 remote leaders kept their terms, and the other 240 elections had a leader after 4.75 s (median) and 4.79 s (last).
With a tenth of the load those cores were saturated, with a local p99 of 5.8 s before the cut. The last leader then came after 5.55 s, and still no remote holder was lost.

| Other runs of that size | Outcome |
|---|---|
| A second region is lost too | 720 leaders kept their terms. The owner's 240 elections had a leader after 4.88 s, and the second region's after 16.9 s |
| The secondary's region is lost too | Every term ended. The last leader came after 13.0 s |
| Stalls of 2 s and 3% loss on all of the owner's links, for 100 s | No term was lost. Without the overrun, the remote electors had lost 975 in 90 s |

**Costs.** Without a copy, a takeover takes 13 s where it took 5 s. A leader in a second lost region is replaced after 17 s, because its activated session gets a full TTL. The residual validity would
suffice for a session that never renews again, and save 4 s; that [was built later](holders-in-a-second-lost-region.md). The availability oracle failed 8 of 100 seeds, in which a remote command waited for a lost secondary. It now requires that secondary's replacement within 6.5 s instead. A maximum TTL of at most the lease's duration restores the earlier behavior.

**Wrong guesses.** The model first kept the ID at every unguarded end, because "no guard" and "omit no guard" were both 0. That showed only as searches that did not finish.
The guard that keeps a whole TTL during the residual validity needs a TTL of three ticks: with two, the overrun equals the lease. I expected a counterexample for ending the ID at a recovery, an attestation and a removal.
There is none, because a registration or an empty table follows each loss of entries. The code ends it anyway, which costs one copy.
