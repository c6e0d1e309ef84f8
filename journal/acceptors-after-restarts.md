# Restarts elsewhere stopped a healthy region

Independent model-run tests of the global tier and of recovery found three cases in which acceptors withheld renewals, so that an untouched owner lost its locks.

| Case | Cause | Fix | Scenario |
|---|---|---|---|
| The witnesses restarted without a global majority | A catch-up needed a global leader | The marker records the entry at which the acceptor was caught up. The next process applies exactly that much, and is then in its predecessor's state | `witness-restarts-without-quorum` |
| All other regions rebooted | A new history acknowledged only after its registration, which takes longer than a lease | It acknowledges once it has applied a directory that the global group confirmed after its start, unless that log is recovering | `rebooted-peers`; `confirmation-of-restored-peer` checks the guard |
| The witnesses rebooted during a split | A rebooted voter acknowledges nothing until the global log is verified | None | |

The last case is open. The witnesses cannot simply acknowledge, because the owner's side has no majority of voters without the witnesses. The witnesses and the other side may therefore have committed and confirmed a takeover, before the witnesses'
disks were restored. The owner's side would see the same disks and messages, and a renewal would give two holders. That takes a lapse of the owner's lease. An owner whose lease
has never lapsed could be renewed, but it would have to prove that in each request, which is a new protocol, and was not tried.

The second case stays open if most voters reboot too, because the global recovery outlasts the lease, or if a machine stays down in each region, whose group then awaits an attestation.
`TestLockSurvivesRebootsOfAllOtherRegionsWithTheirVoters` is the expected failure.
