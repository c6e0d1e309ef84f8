# The reboot of a move's destination gave two holders

**Found by** an independent model-run test of recorded histories.

**Symptom.** A destination acknowledged the frozen table and rebooted. The move completed late, and the destination granted a lock whose holder still had a deadline from the source.

**Cause.** A new history registers one delegation duration after the old one has ended, and that drops the group's tables. Since [frozen tables renew](holders-lost-in-moves.md),
the source gives deadlines after that end, until the transfer. Takeovers already waited for those, but registrations did not. Release 0.5.0 is not affected.

**Fix.** The global leader registers no history while a move to its group is pending, nor within one delegation duration of a transfer to it.
The group counts that time too, and its registration names the directory up to which it has passed.
A leader of 0.5.0 lacks that rule. So before global format version 4, a frozen table gives no deadline beyond one delegation duration after its freeze.

**Failed attempt.** Only the leader counted, from the start of its process. An independent model-run test showed that each restart of a voter then delayed a rebooted group by up to 18 s, without bound.

**Cost.** A rebooted group waits until 18 s after the last move to it. One of release 0.5.0 that owns a moved namespace also waits until 18 s after the start of the global leader's process. During an upgrade, a freeze of over 12 s ends holders.

**Tests.** The scenarios `rebooted-destination` and `reboot-beside-restarting-voters`, `TestHistoryWaitsForPendingAndRecentTransfers` and `TestFrozenTableRenewsForOneDelegationDurationUnderAnEarlierGlobalVersion`.
`spec/transfers.pml` models the rules, for both releases.
