# A restore lowered tokens that `--token-floor` had put ahead of the clock

**Found by** an independent model-run test of backup and restore, with correct wall clocks.

**Symptom.** After `init --token-floor` with a value one day ahead, the operator took the backup that `status` advised. Two reboots later, a restore of it without the flag lowered the tokens by 2^32.

**Cause.** A restore starts above the wall clock and the backup's token limit. Only the clock covers ranges that were assigned after the backup, and every recovery, move or creation assigns one.

**Fix.** `init` requires `--token-floor` for a backup whose limit was ahead of the clock at its `created_at`, by the rule of the warning `tokens_ahead_of_clock`.
The time of the restore would not do: the clock can have passed the backup's limit, but not a later range.

An independent model-run test of that fix took a backup during the wait after `init`, which has the floor only in `recovery.token_floor`, and got repeated tokens. The rule now covers that field.

**Rejected.** A fixed margin above that limit bounds no number of later assignments.

**Cost.** Such a backup needs the flag however old it is. A backup from before the lead [shows nothing](tokens-ahead-of-the-clock.md).

**Test.** `TestBackupOfTokensAheadOfTheClockRequiresTokenFloor`, and `TestBackupDuringARecoveryWithAHighFloorRequiresTokenFloor`.
