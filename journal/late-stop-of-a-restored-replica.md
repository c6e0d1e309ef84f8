# A replacement that has yielded does not lead again

- **Found by** the simulator: 3 of 40 seeds of [`recovery-with-only-replacements`](recovery-with-only-replacements.md). It was not tried on real processes.
- **Symptom.** A group has two leaders after a restore. The operator installs the current file, and some seconds later stops and attests the restored replica. The group serves nothing.
- **Cause.** Once the replacement has the restored directory, it yields to the recorded voter and waits to join it. No member is left when that voter stops.
  In most seeds it applies that directory only after the attestation. What makes it earlier was not traced.
- **Open.** No fix was tried. It gives no wrong answer. That scenario now stops the replica at the reload, while there are two leaders, and another has the later stop.
- **Test.** `TestReplacementServesAfterALateStopOfTheRestoredReplica`, an expected failure.
