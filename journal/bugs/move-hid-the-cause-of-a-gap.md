# After a move, deleted records showed as `not_replicated`

**Found by** an independent model-run test of the history.

**Cause.** Only the replica that had deleted records for `size_limit` or `retention` knew that. The new owner fetched the rest, and took the gap before it for a missing copy.

**Fix.** A fetched block that follows deleted records carries the cause of their deletion. The recipient still searches for them at other replicas.

**Test.** `TestFetchedHistoryKeepsTheCauseOfItsDeletions`
