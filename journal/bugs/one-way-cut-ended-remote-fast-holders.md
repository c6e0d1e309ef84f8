# A one-way cut of the owner ended remote `fast` holders

**Found by** an independent model-run test of takeovers, on processes.

**Shown.** The owner's region could send but not receive. The takeover took 7 to 8 s, and holders with a TTL of 8 s, and some with 10 s, lost their locks.

**Cause.** The owner went on obtaining promises for 2.5 s. If its region also had the global leader, that one's heartbeats prevented an election for up to 6 s.

**Fix.** For a `fast` lease, only dry runs follow three unanswered renewals. Counting from the first unanswered request spares a new leader and an idle lease the dry run.
A global leader that has heard no majority for one election timeout pauses its heartbeats.

**Failed attempt.** The first change alone left 7 of 12 seeds failing, because the election took 6.5 s.

**Test.** `one-way-cut-keeps-remote-holders`: 39 of 40 seeds failed before, and none after.

**Cost.** After a cut that drops its requests for over 0.6 s, an owner needs one more round trip to renew a `fast` lease. A stall, which only delays them, costs nothing.
After a cut of over 1.5 s between all voters, an election is more likely.
