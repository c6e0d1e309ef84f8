# A node that had missed a restore blocked its group

**Found by** an independent model-run test of restores, in which one machine was powered off and returned with its disk.

**Cause.** A backup, or a replaced member, gives the restored group another founding hash. Members discarded each other's replies for that, and in two cases did nothing else.

| Symptom | Fix | Test |
|---|---|---|
| The old replica and the new ones awaited each other, so no region served | A leaderless replica moves its store aside once a majority of its voters has answered for 5 s from new stores with another hash. It keeps a store whose log the directory names | `TestReplicaThatMissedARestoreLetsTheOthersFoundTheGroup`, `TestMinorityOfOtherFoundersDiscardsNoStore` |
| `status` advised starting nodes that ran, and no log named the conflict | Both now name it, and advise repeating the restore on the node that missed it | `TestStatusAdvisesNoStartOfAnAwaitedNodeThatRuns` |
| An old voter stayed `recovering` beside the new leader | It stops with an error that names the directory to remove, as it did with an equal hash | `TestVoterThatMissedARestoreStopsOnceTheOthersHaveALeader` |

Moving the store aside is the step of the restore that the node missed. Its log can elect no leader any more, and the token marker keeps the limit that it knew.

If most replicas have missed the restore, the group still waits for the operator, with the new advice. Their log may be able to serve, so they keep it.

**Rejected.** Accepting an attestation for the running node. It would also let a global recovery omit that node from the fencing quorum, while it can still vote in its old group.

**Later.** Ending the whole server, and counting only the old log's voters, caused four more outages. [Replaced stores](../replaced-stores.md) has the present rule.
