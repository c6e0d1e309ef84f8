# Tokens ahead of the wall clock

**Found by** an independent model-run test of backup and restore.

A restore takes its tokens from the wall clock, so it is safe only while no range ends far ahead of that clock. Three paths broke that bound.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 150 moves just after a power failure put the tokens 175 s ahead, and a restore lowered them | A recovery starts 37 s ahead. At that lead the clock counted as wrong, so each move added 1.07 s | The leader starts no move, change of policy or creation until 2^32 tokens fit below the bound | `TestMovesDoNotOutrunTheWallClock`, `TestDrainWaitsForTheWallClock` |
| Two of three clocks were an hour fast for 6 s. A later restore, with exact clocks, lowered the tokens | Ranges grew with the median at once, and never shrink | Each voter reports how far its wall clock has stepped ahead of its monotonic clock. Ranges omit that step | `TestForwardStepOfAllWallClocksLengthensNoRange` |
| With `generation = 47`, a restore repeated the first token | The token of the clock saturates in that generation | `init` requires `--token-floor` above generation 31 | `TestInitOfHighGenerationRequiresTokenFloor` |

A fourth path remained: most voters start or recover with fast clocks, and an earlier backup is restored. Emptying the disks erased the only record of those tokens.
Each replica now keeps the highest token limit in its marker, and reports it to a recovery (the scenario `restore-after-fast-clocks-without-reboot`).
A restore with a higher `generation` discarded that marker, whose name includes the generation. The limit now has a marker of its own, of another 16 KiB (`restore-after-fast-clocks-with-higher-generation`).

None of these changes how an entry is applied.

**Rejected.** A limit on growth at the leader: a new leader has no earlier reading. Every voter has one from its own start, so the limit is applied there.

**What cannot be prevented.** A majority's clocks may already be fast when those voters start, or when a recovery ends. They then have the same disks and readings
as after a long outage with correct clocks, in which a recovery must follow the clock. If no backup, disk or marker records the resulting range, a later restore has the same inputs as after correct clocks.
A fixed margin would not help: the next restore would have to exceed it, from the same inputs. `TestRestoreAfterFastClocksRaisesTokens` is the expected failure.
No wait helps either, since the error of the clocks has no bound. The one fix is to refuse every `init` without `--token-floor`. Each restore would then need the highest token of all resources
and clients, which a disaster may have destroyed, and nothing could check that number.
`status` now warns `tokens_ahead_of_clock` once the clocks are corrected (`TestStatusReportsTokensThatARestoreWouldNotExceed`), and `init --token-floor` takes the missing bound (`TestInitExceedsTheTokenFloor`).

**Cost.** Moves and creations wait for up to 24 s after a power failure, and [longer if the clocks step back then](moves-after-a-clock-setback.md). In a young cluster, a series of moves of one
namespace slows to one per 2.1 s. Voters that start with slow clocks give shorter ranges until they restart.
