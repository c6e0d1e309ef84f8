# A takeover reported an election set that had stopped cleanly

- **Found by** an independent model-run test of [the lists of crashed sets](crashed-set-forgotten.md).
- **Symptom.** A set crashed, and its namespace moved away. The former owner restarted, and the set ran again and stopped cleanly. After the namespace's return, a takeover raised `elections_leaderless`.
- **Cause.** Only the leader that had sent a list retracted it, so the other groups kept it for 15 minutes.
- **Fix.** An entry names its namespace's epoch, and only the next epoch inherits it.
- **First attempt.** Every new leader sent its list for a minute, even an empty one. Those messages changed the course of every simulated seed, and so exposed [two unrelated failures](../seeds-beyond-the-suite.md).
- **Test.** The scenario `set-recovered-in-another-group`.
