# A verifying round waited forever after a change of leader

**Found by** `random-secondary-mixes`, in one of the first 100 seeds. Secondaries play no part in it.

The voters and group b were restored from images. Group b reported, and the global leader changed. Group a then contradicted the log, with a later record of b's machines.
The leader checks such a record against the fenced machines in b's report, which only its predecessor had received. Group b had stopped reporting, so the round waited for an attestation of nodes that were running.

| Option | Outcome |
|---|---|
| Log the fenced machines with the report | It changes the global format, for evidence that the group can give again |
| The group repeats its report until the round ends | Chosen. The leader only records a repetition, so `status` asks for no further attestation |

`contradiction-after-leader-change` failed in 10 of 10 seeds without the repetition.
