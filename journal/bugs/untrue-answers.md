# Untrue answers to operators and HTTP callers

**Found by** independent model-run tests of restores and upgrades.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `namespace list` was empty, with exit code 0, at a gateway without a directory. The runbook wipes a group that owns nothing | The command dropped the report's warning | It exits with 69 | `TestNamespaceListFailsWithoutADirectory` |
| An HTTP `Acquire` was "still queued" 43 s after a restore had discarded the queue | The adapter ignored `sessions_lost` | The call ends with that cause, and `RenewSessions` reports an expiry. A wait that elapses during an outage returns the outage | `TestVotersAreInitializedAgainWhileReplicasRun` |
| A page token from before a restore continued in the new table | Table IDs and terms start again in new logs | The token includes the table's token floor | `TestPageTokenIsRejectedAfterARestore` |
| After one reconnect, `status` called a live holder "not renewing" for good | It used the mark of a closed connection, which only a logged command clears | The diagnosis uses only the time to expiry. A listing shows the mark only while it affects a waiter | `TestReconnectedHolderIsDiagnosedAsRenewing` |
| With 4,096 long names, `backup` failed, and changes that took effect were reported as rejected | The directory exceeded one frame, and the gateway replaced the response with a rejection | The gateway compresses such a response. A client of an earlier release gets an unknown outcome | `TestDirectoryAboveTheFrameLimit` |
