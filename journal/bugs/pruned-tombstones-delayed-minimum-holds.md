# After 257 deletions, every new namespace delayed minimum holds

- **Found by** an independent model-run test of minimum holds.
- **Symptom.** A namespace with a new name granted no minimum hold until it was 1.22 times as old as that hold.
- **Cause.** The directory keeps 256 tombstones. After it had pruned one, every name started above epoch 1, which a group took to mean that the name had had an earlier table.
- **Fix.** From global format 6, the voters keep a hash of each pruned name until its holds have ended. Any other name gets `initial_epoch`, which a group of regional format 7 subtracts. Leaders measure the age in periods of an hour, so an election repeats at most one.
- **Cost.** Up to 512 KiB of global state. Beyond 65,536 pruned names in 30 hours, and for 30 hours after the upgrade of a log that has pruned, every new name waits as before.
- **Test.** The scenario `minimum-hold-after-many-deletions`, which was an expected failure, and the tests in `internal/global/delegation/pruned_names_test.go`.
