# Suspected bugs that were tried on the real programs

Independent model-run readings and tests left these unsettled. The runs used 4 cores of a busy machine, unless stated.

| Suspicion | Outcome |
|---|---|
| One acquisition gets a second grant | None in six recorded runs with 74,000 acquisitions, after the fixes for [revived sessions](ended-sessions-revive.md) |
| Waiters are granted out of order | All faults together gave 22 cases. In 7 an outage ended the waiter's session or the table. In 8 its region was cut off, stopped or paused at its turn, and in 7 its link had spikes, a known issue. Node faults gave 11 and moves 2 at load averages near 200, probably from missed probes. Their repetitions near 60 gave none |
| A dead holder expires late | Seen in two runs, for over 40 s. Each move, policy change or restart of a majority gives it a full TTL again, as documented |
| A session that is skipped on two locks loses both turns | Reproduced, and a known issue. A session records one turn; a fix needs replicated state for each acquisition |
| A session exhausts its request IDs | [Reproduced and fixed](request-id-blocks.md) |
| The duration falls below an elector's TTL | Reproduced, and a known issue. After its next loss it ends with a clear error. Without the change it leads again |
| A restart with large logs outlasts the TTL | No lock was lost. A million small locks served after 0.9 s, 0.7 GB after 2.2 to 3.9 s, and three such groups after 6.6 s, with cached files. After a stop of 12 s, one marker on each node expired while the earlier groups loaded: a known issue. Opening groups concurrently was not tried |
| Rollback seeds 1110023 and 2200060 | Both pass, but the recovery rules have changed, so that diagnoses nothing |
| Redirects lose locks with little CPU | Seed 507 lost locks on 2 cores and passed on 4. On 2 cores with the servers at nice 10, it had one violation instead of 140. The emulated links share those cores. Open |
| Recovery from a power failure exceeds 30 s with little CPU | Seed 506, with one machine per region attested, missed the bound once on 2 cores and **twice on 4**, where an earlier release passed. The global election ended 4 s after the attestation, and the 24.4 s wait follows; the rest is not diagnosed. Open |
| A step to a long round trip fails requests or loses sessions | No failure or loss among 50 holders with 3% loss and round trips of 2 and 4.1 s, at a light load. Not run: TCP alone, and a busy node |
| A wrong wall clock blocks a recovery | With one of three voters an hour off, it took 27 s. With another missing too, it waited until 2 s after the correction, and `status` advised checking the clocks. Trusting the slow clock could repeat tokens. Not run: a second recovery within 20 s |

Not run: a force-deleted pod; a corrupt snapshot in the global group; old voters behind flapping links; stalls with one cut link and node faults;
lost grants, lost sessions and a gateway stall in overloaded benchmarks of earlier builds;
moves that abort under spikes on all links; a missing takeover during another region's node faults; an unexplained exit of the agent.
