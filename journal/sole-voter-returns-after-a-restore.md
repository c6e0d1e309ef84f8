# A voter that led a log of its own took the cluster's groups

- **Found by** two independent model-run tests on real processes: of [the rules for nodes that missed a restore](nodes-that-missed-a-restore.md), and of
  [the fix for a misinitialized voter](misinitialized-voter.md).
- **Symptom.** The only voter lost power, the cluster was restored with two more voters, and the first then booted with its disk and its old file. Or one of three voters was
  initialized from an outdated file in which it is the only voter. Every group lost its locks, and did not serve for the 200 s observed. No overlap or lower token was seen.
  Release 0.5.0 loses the locks in the second case too; it was not run in the first.
- **Cause.** That voter is a majority of its own voters, so it queries nobody, and never reaches `checkFoundingHash`. The current file still lists it, so it answers
  the linearizable read by which a node changes logs. The groups alternated between the two logs.
- **Fix.** A node changes to another log only if that log's voters include a majority of its configured voters. A restarted node starts with the first directory that it receives, so
  a group's leader applies the same rule to its view, and the majority's answer to a query replaces a minority's. A change of branch within one log is as before.
  The rule only ignores answers, as the network may, so `spec/restore.pml` covers it unchanged.
- **Cost.** A node whose file lists mostly other voters than a restored log has does not follow that log until it has the current file. It logs a warning every minute.
- **Tests.** `TestLockSurvivesTheReturnOfASoleVoterAfterARestore`, `TestFollowerLeavesALogOnlyForOneWithMostConfiguredVoters` and `TestRestartedGroupStaysOffALogWithoutTheConfiguredVoters` fail without the fix.
  The second test's script keeps both locks with it. Three older unit tests had directories without voters, and now name the configured one.
  The simulator cannot run the second trigger: its agreement check rejects two states at one index of the global group, which the mistaken `init` creates.
