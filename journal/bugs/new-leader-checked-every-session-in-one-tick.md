# A new leader checked every session in one tick

It was a recorded known issue. With 400,000 sessions, the first tick of a term took 20 to 29 ms, in which the group answered nothing.

A term starts with every session due for a check. A scan now checks at most 16,384 sessions of a table, and leaves the rest to the next tick. The longest tick then took 1.5 to 2.0 ms.
`TestStepWorkOfNewLeaderWithManySessions` shows it.

**Cost.** Each further 16,384 sessions that are due together wait another 20 ms.

The start of a term still writes each session's times, which took 2 to 3 ms for those 400,000, and which the test does not count. Doing that at a record's first use would add a branch to every command.
