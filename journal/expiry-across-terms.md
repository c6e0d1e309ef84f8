# Expiry across leader changes

A new leader gave every session a full TTL, because renewals are not logged. One leader change made a dead holder's lock 13 s
late. A mode that logged all renewals after four short terms bounded the worst case at about nine TTLs.

| Option | Result |
|---|---|
| A quorum sees every renewal, in memory | Exact, but followers would handle 100,000 renewals/s, and a new leader would have to query them. Not built. |
| Log a mark for each session that misses a renewal | Terms shorter than a renewal interval mark nothing, so dead sessions never expire. Rejected on paper. |
| Also mark every session when a term starts | Each session is prolonged at most once. It costs one logged renewal per session and term, and replaces the logged mode. A restarted replica replays the marks late, so it prolongs the session if it is elected. |
| **Also repeat the mark every second, with the length of the silence** | Chosen. Snapshots and moves need no new field. It costs about 20 bytes of log per second for each dead session with a lock or a waiter. |

Two first guesses were wrong.

- A reported silence seemed to need shrinking by the drift bound, which would have cost 1.8 s of a 10 s silence. It does not:
  the wait is a sum of disjoint intervals, and the bound holds for each clock.
- A token validation could no longer shrink the leader's remaining wait. A follower's fast clock may have measured the interval that the
  leader's slow clock measured, so only the TTL minus the silence is certain.

A report races with logged commands that are proposed but not applied when it is built. It therefore carries the leader's applied
index, and is ignored for a session that a later entry renewed.

Before format version 3, a leader starts its term with the event that ends the old logged mode. It answers no renewal outside the log
until that has committed, so a replica of release 0.1.0 cannot rely on a mode that the leader lacks.

`mass-expiry-leader-kill` at a tenth of its scale then had a latest regrant of 383 ms. With two leaders killed in turn, a frozen
holder's lock was regranted 1.3 s and 2.4 s late in two runs of real processes.
