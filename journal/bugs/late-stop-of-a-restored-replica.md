# A replacement that had yielded did not lead again

**Found by** the simulator: 3 of 40 seeds of [`recovery-with-only-replacements`](recovery-with-only-replacements.md).

**Symptom.** A group has two leaders after a restore. The operator installs the current file, and some seconds later stops and attests the restored replicas. The group had no leader.

**Cause.** A replacement that has applied the restored directory yields to the recorded voters, and waits to join them. That always happens if the voters get the file first. Two rules then kept it inactive:

- The report of the other membership expired only on a reply, and a sole voter gets none.
- The stopped replicas are half of the file's, so the others were no configured majority.

**Fix.** While its directory records other voters, a member also lets that report expire on a tick. It omits recorded voters from the configured majority if they are attested,
unresponsive and not in its own membership. It then starts an unproven history.

That history has no more rights than the one that it had before it yielded: it is unregistered, and registers only under the [record of members](../restored-markers-and-memberships.md).
`spec/history.pml` already lets any majority of a member's own voters recover at any time.

**Real processes**, with three replicas of each kind, stopped 3 s after the replacements had yielded:

| The operator then | Result |
|---|---|
| Attests the stopped replicas, or deletes their tables as `status` advises | A grant 22 s after the stop |
| Restarts the replacements, and attests | No leader. After the restart they do not count as having yielded, so the configured majority applies, and the tables must be deleted |
| Attests after 40 s | The replacements lead, but grant only once the restored replicas run again |

**Open.** In the last case the global recovery has ended, and has given the namespaces to the restored replicas. Only a takeover, or an answer from those nodes, shows that their grants have expired.
So a `pinned` namespace, or any in a cluster of one group, waits. Counting attested voters toward the wait of a new history would end that.
It was rejected: one false attestation would then override both the configured and the recorded majority, even outside a global recovery. Starting the nodes again, on any disk, ends the wait.

**No rule ends that wait and also survives a false attestation.** `TestLateFalseAttestationOfTheRestoredReplicaGivesOneHolder` takes the same steps, but the restored replica is cut off and serves, instead of being stopped.
Every other node has the same disk and receives the same messages in both runs, so a rule that grants in one gives two holders in the other. `status` names the recorded replicas to start.

**Cost.** A safeguard against a false `attest stopped` is gone during a global recovery, which accepts the same attestation for the recorded voters. An independent model-run test let a replaced replica
return from an old image and yield. It then cut off the serving replica, rebooted the voter, and attested that replica as stopped. The old one [granted a held lock](false-attestation-in-a-recovery.md) 30 s later; before this fix it granted nothing.
No local rule separates that case from the one above. That part of the fix was later [removed](false-attestation-in-a-recovery.md), and the tables must now be deleted.

**Tests.** `TestReplacementServesAfterALateStopOfTheRestoredReplica`, the scenario `late-stop-of-restored-replica`, which forces the yield, and `TestYieldedMemberResumesOnlyOnceItsPreferredLeaderIsDeleted`.
`TestPinnedNamespaceServesAfterALateAttestationOfTheRestoredReplica` is the expected failure.
