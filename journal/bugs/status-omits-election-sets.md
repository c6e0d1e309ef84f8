# Status and alerts omitted a leaderless election set

- **Found by** an independent model-run test of the API.
- **Symptom.** After one identity's 256 sets had crashed, another namespace's crashed set was in neither `status` nor the metrics, so it raised no alert.
- **Cause.** A group listed 256 sets, and dropped the others silently. So did the list of crashed sets that it sends to other replicas.
- **Fix.** Namespaces share those limits equally. Each namespace's unlisted sets are summed in an entry `*`, which the alerts cover.
- **Remaining limit.** A new leader or owner inherits at most 256 crashed sets, so its counts for the namespaces with the most sets can be too low.
- **Test.** `TestSummariesCoverEveryLeaderlessElectionAndNamespace`.
