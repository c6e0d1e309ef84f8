# A new election set that crashes with its group's leader is never reported

- **Status.** Open. No fix was tried.
- **Found by** [end-to-end tests with injected stalls](end-to-end-test-races.md), and confirmed in the simulator.
- **Symptom.** A set's only member and the group's leader crash together, and `status` has no `elections_leaderless`.
  Of 20 seeds, all fail at the start of the first term, 10 fail 250 ms later, and none 500 ms to 2 s later.
- **Cause.** Sets are not in the log. A follower gets [its copy](crashed-set-forgotten.md) only when it asks the leader for leases, once per second, and a crashed member polls no later leader. Stalls lengthen that interval.
- **Test.** `TestNewElectionSetThatCrashesWithItsGroupsLeaderIsReported` is the expected failure. `TestEstablishedElectionSetIsReportedAfterACrashWithTheLeader` passes the scenario after a term of 2 s.
