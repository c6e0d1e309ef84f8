# New seeds exceeded the simulator's liveness timeout

**Found by** runs of the random scenarios on new seeds. Both cases cost only time. The timeout of 30 s is unchanged.

| Symptom | Cause | Why it stays | Test |
|---|---|---|---|
| In four seeds, a creation was rejected for over 30 s | The median of the voters' wall clocks had fallen, by a jump or a missing voter | It is [fixed unless the tokens are at their bound](moves-after-a-clock-setback.md) | `TestNamespaceMovesAfterTheWallClocksStepBackInARecovery`, an expected failure |
| In one, the global group had no leader for 30.7 s, after one of four voters was destroyed and another rebooted | With a drift bound of 30%, the old leader needed 12 s to notice its lost quorum. Only then was an attestation requested | The election came 18 s after the attestation, within the documented bound | |
