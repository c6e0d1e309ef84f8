# One group's return ended every region's locks

- **Found by** independent model-run tests of restores and of outdated configuration files.
- **Symptom.** The global log started again, and every region lost its locks, when one group returned from a second log, or was reverted to an image from a lost branch.
- **Cause.** A group had one answer to a confirmed directory that did not descend from its view: a contradiction. That is needed only if some group may have served elsewhere.
- **Fix.** From global format 6, the group [returns](../../docs/design/global-recovery.md#a-group-returns) without its tables, and in a new era. From a second log it does so only if it cannot have registered there, which `spec/logs.pml` models. A lost branch first needs a verifying round.
- **A related gap,** from reading: a report to a new log could be delayed while its group rebooted and served under the old log again. The wait then started too early. A report now names its era, and a group with another era counts the wait itself.
- **Rejected.** Discarding a lost branch without a round: if two branches run at once, a reboot would move one group to the other branch unnoticed. Returning only from a log's first round: correcting the file of the second log's voter repeats the round.
- **Cost.** After such a revert, nothing is created, moved or taken over for about 25 s, and secondaries copy their tables again. A group that reboots between its report to a restore and the last report delays that restore by up to one more wait.
- **Remains.** A group that is reverted to a lost branch while the voters recover [still restarts the log](../../docs/known-issues/revert-during-a-global-recovery-ends-no-other-lock.md), because that branch may be the latest.
- **Test.** The scenarios `init-beside-outdated-group` and `revert-of-one-group-to-lost-branch`, which were expected failures, `new-history-after-report`, and the tests in `internal/regional/log_return_test.go`.
