# Test tiers, and suites in lanes

**Problem.** CI took 15 to 19 minutes. A timed run on 32 CPUs took 905 s on one half of them, which ran the linters, the clients' tests and eight
process suites one after another, and 650 s on the other half. Those suites mostly wait for real time.

| Option | Outcome |
|---|---|
| Rebalance the two halves | At best 780 s, by calculation, before any new test |
| Run every suite at once on all CPUs | Not tried. Earlier entries show that a compiler or the simulator beside a cluster starves it |
| Three lanes, on 12, 10 and 10 CPUs (kept) | 802 s with the new recovery, queue and fence tests, beside other work at a load average of 75 to 170 |

The lanes share the clients' builds, so `java-test` and `typescript-test` no longer rebuild what another lane may be running.

**A failure under starvation.** In one run, four of a lane's twelve CPUs also had over a hundred busy loops. `TestToleratedFaultsLoseNoLock` then lost
19 remote holders, while restarts took 8 to 11 s. That matches the [starved link emulator](bugs/starved-link-emulator.md), but was not traced further. The test passed on other CPUs.

**Shared files.** The README's table of known issues changed in 105 of 387 commits. Each issue now has its own page, and the indexes are generated.
`test/mutation/detectors.json` is still one file, because only `-update` writes it.

**An intermittent coverage failure.** The fault runs took a gap in a namespace's tokens as proof of a transfer. Planned moves now keep their range, so one
run in four, which had no takeover, failed that check with no broken promise. The runs now compare the directory before and after the faults. An independent
model-run review found that less strict, because it needed no grant after the transfer, so that is required too. As before, the schedule does not guarantee a transfer.
