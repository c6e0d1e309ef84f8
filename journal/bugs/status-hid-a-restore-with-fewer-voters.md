# Status hid a restore with fewer voters

- **Found by** an independent model-run test of restores, on real processes.
- **Symptom.** A region with a voter was deleted, and a group without voters kept running. The restore waited for the deleted group. `status` showed the previous directory instead, and advised waiting for takeovers.
- **Cause.** A gateway [keeps the previous log](outdated-init-started-a-second-log.md) until every group has reported, and `status` read the gateway's copy.
- **Fix.** Voters report their log's ID. If they lead only another log than the gateway's, `status` reads their directory. Routing is unchanged.
- **Test.** `TestReportShowsTheRecoveryOfALogThatTheGatewayIgnores`.
