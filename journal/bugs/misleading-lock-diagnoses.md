# `status` and the page misled in six ordinary situations

An independent model-run review found these. Each came from a conclusion that the data did not support.

| Symptom | Cause | Fix |
|---|---|---|
| Every healthy leader of an election set was suspected of a deadlock, and a real one across two namespaces was missed | Any waiter in the holder's namespace session counted as a suspicion | The diagnosis follows the waits, and reports only a cycle |
| The name of a set or another prefix was called free | Only the exact name was read | An unused name is also listed as a prefix |
| "all led" for a TTL after the leaders had stopped | A held lock counted as a leader | The planner counts the locks of members whose poll is 1 s overdue, or that it has removed |
| "no global majority is reachable" during a global election | No leader counted as no majority | The voters that answer are counted |
| Listings showed a TTL of 15 s after `set-duration 3s` | They showed the TTL of the session's start | `ttl_ms` is limited to the duration, and `requested_ttl_ms` has the other |

## Choices

- A cycle alone is not enough for election sets: two members that stand by for each other form one. Their waits are left out.
- Sessions have unrelated IDs in different namespaces, so the search joins them by label, if no other session there has it. Joining all sessions
  without a label was rejected, because any two contended locks would then form a cycle. The diagnosis says when it could not follow a session.
- The reads are not atomic, so the locks of a cycle are read again, and must have kept their tokens.
- Showing only the shorter TTL would be wrong too: the session still expires by the longer one. Shortening the expiry was rejected,
  because it changes a safety rule for the sake of a listing.
- An unresponsive leader is not counted as leaderless. It may only be cut off, and still be working until its grant ends.

Cost: a diagnosis of a held lock lists up to 10,000 waiters in each namespace that has any, for at most 2 s. That of an unused lock scans the table for as long.

Tests: `TestDiagnosisFollowsWaits` and its neighbors, `TestStatusCountsStoppedLeadersUntilTheyReturn`, and `TestStatusPageDiagnoses` in a browser.
