# A session that canceled overlapping permits starved a writer

- **Found by** a review of missed turns with several holders.
- **Symptom.** A remote session that ended its permits with `Cancel` passed a waiting writer without limit.
- **Cause.** A canceled grant counts as a missed turn, unless it took one itself. The session remembered only the last acquisition that did. With two at once, each canceled one was the other.
- **Fix.** No acquisition keeps its turn unless its ID exceeds every one of its session that took a turn.
- **Cost.** An older waiter of that session for another lock loses a turn that it misses.
- **Test.** `TestRemoteSessionThatCancelsOverlappingPermitsCannotStarveAWriter`.
