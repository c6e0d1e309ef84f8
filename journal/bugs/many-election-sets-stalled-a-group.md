# Many election sets stalled a group

- **Found by** an independent model-run test of the isolation between identities.
- **Symptom.** One identity declared 300,000 sets. Status queries then made the group change leaders, and another tenant lost its lock.
- **Cause.** Each status sorted and described every record. Each check, sweep and rejected poll visited every set or record, and the first change after a capture copied them all.
- **Fix.** The records are in a copy-on-write B-tree. The sweep, the comparisons and the summary each have a cursor, and visit 8,192 in a tick. Empty and urgent sets have their own lists. A limit on the number of records was rejected, because it would narrow what an identity may do.
- **Test.** `TestStepWorkOfElectionSets`.
- **Cost.** With over 512 sets and active namespaces, a status may have a summary that is a few seconds old. With 250,000 sets, a new one may wait a second for its record.
