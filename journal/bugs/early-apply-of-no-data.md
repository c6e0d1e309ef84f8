# A leader applied an entry without its data

**Symptom.** In one of three overloaded runs of `fast-takeover`, a new leader exited with `log entry is for a state with format version 0, but the state has version 6`.

**Cause.** `FlushUpTo` called `findEarlyData` to test for an entry, and again to get it. The result depends on the clock, because nothing is applied early once the oldest
uncommitted entry is 100 ms old. If that age was reached between the calls, the second returned nil, which decodes as an entry of version 0. The log was intact, so only that replica stopped.
The simulator's clock stands still during a call, so no seed could show this.

**Fix.** Each iteration applies the data that it has tested. `TestEntryIsAppliedOnceIfEarlyApplicationEndsDuringAFlush` changes the answer after each possible number of calls.
Checking only the second result for nil would have kept two decisions for one step.

**Wrong guesses.** A new leader's empty entry, a membership entry, a reused buffer and a rollback. The first two have no proposal, and `Propose` and `ApplyLastProposal` copy the buffer.
