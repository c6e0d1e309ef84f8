# A step back of the wall clocks stopped moves

**Found by** [new seeds of the simulator](slow-seeds-of-the-simulator.md).

**Symptom.** In a young cluster, the median of the voters' wall clocks fell, by a jump or a missing voter. Moves and creations were rejected for up to 2 min.

**Cause.** The [wait for tokens](tokens-ahead-of-the-clock.md) compared a new range with the present median. A restore, however, exceeds every range that the highest median has allowed.

**Fix.** Each voter remembers the highest median that it has computed or applied from the log. A range that fits below that one's bound needs no wait.
A value over 2 min ahead is discarded, because one wrong reading in the log would otherwise end all waits. No entry is applied differently.

**Cost.** An independent model-run test found that such a move [gets only 2^24 tokens](small-range-after-a-clock-setback.md), because the present clock sizes the range. It grows once the clock has caught up.
If the global majority is lost before that, the range lasts 93 s at 180,000 operations/s.

**Open.** The tokens below the highest median may be used up: for 24 s after a recovery, or after a few moves. The wait is then needed.
Any further range would be outside what a restore exceeds, although the clocks had met the [assumption](../../docs/guarantees.md#assumptions).
Advancing the highest median by the monotonic clock was rejected for that reason: tokens would stay ahead by the whole step, for ever.

The highest median is only in memory, so a voter that starts from a snapshot may lack it. Of 1,000 new `random` seeds, one still fails with this rejection, as it did before the fix: 5842.
In that run, two of four voters' clocks stepped back, by 89 min and 69 s. A new leader's first median, with a reading missing, was the one that was 89 min behind. So it discarded
the highest median as "over 2 min ahead". The full median was then 69 s behind, and a creation had to wait for 50 s, which exceeds the simulator's liveness timeout.

From global format 5, [a move keeps its range](../disjoint-token-ranges.md), and never waits.

**Tests.** The scenario `move-after-clock-setback`, `TestMovesAfterASetbackStayBelowTheHighestWallClock` and `TestEarlierReadingFarAheadEndsNoWait`.
The scenario `move-after-setback-in-recovery` was the expected failure.
