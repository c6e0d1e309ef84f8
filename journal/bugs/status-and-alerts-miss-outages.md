# `status` and the alerts missed outages

Independent model-run tests of membership changes and restores found these.

| Symptom | Cause | Fix |
|---|---|---|
| Healthy with a dead member whose table was deleted | Members came from the gateway's file | Every member that the leader lists is reported |
| Healthy while a `pinned` namespace waited after a reboot | Its lease was not examined | A suspended lease is `lease_lapsed` |
| `starting` for ever, after a restore beside a group of 0.4.0 | Its reports list no fenced nodes, and must be rejected | The warning is critical, and says to upgrade that group |
| No alert for a `pinned` namespace without a majority | The last replica exported 1, since that lease never ends | The replica must know a leader |
| No alert for a namespace without a global leader | Only that leader listed the namespaces | Each voter that knows no leader lists them |
| `MeridianLeaseRunningOut` after a lower duration | The rule used the last hour's maximum | It uses the new `meridian_lease_duration_seconds` |

**Cost.** A cut-off voter lists its last directory, so a namespace that is deleted meanwhile raises the alert. With every voter down, nothing lists the namespaces, and `MeridianNoGlobalLeader` fires.

**Tests.** `TestReportFindsFaultsWhileEveryConfiguredNodeAnswers`, `TestReplicaWithoutALeaderServesNoNamespace`, `TestVoterWithoutALeaderListsTheNamespaces` and `test/deploy/testdata/alerts_test.yml`.
