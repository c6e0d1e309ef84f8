# A watch named a former holder while its group's disks stalled

- **Found by** an independent model-run test of recorded client histories.
- **Symptom.** After an acknowledged release, a watch kept the holder without `stale` for a whole stall of 35 s.
- **Cause.** A release before a tentative grant is published by the commit that ends that grant. The feed's confirmations need no commit, so they reported it as complete. A closed session's locks waited for their reclaim in the same way.
- **Fix.** If the table has not changed for 880 ms, the next confirmation publishes those releases first. The reproduction now shows the vacancy after 2 s. Prefix watches already got them with each confirmation.
- **Cost.** Each such stall scans the namespace's watched names once.
- **Test.** `TestConfirmationDuringAStallPublishesTheRelease`.
