# The elections of crashed instances counted toward a set's limits

- **Found by** an independent model-run test of the API.
- **Symptom.** After all instances of a set with 64,000 elections had crashed, a new instance with 2,000 other names was rejected.
- **Cause.** A set without members keeps its lists for 15 minutes, for operators, and they counted toward the limits on elections and memory.
- **Fix.** Before a rejection, such a set is reduced to its number of elections, as after a leader change. At a memory limit, all such sets are.
- **Cost.** `election-set show` then no longer names that set's leaderless elections, and its failure counts start again. A crashed instance still counts until its polls time out, within about 7 s.
- **Test.** `TestCrashedSetsCountTowardNoLimit`.
