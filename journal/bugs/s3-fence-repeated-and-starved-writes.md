# The S3 fence applied an update twice, trusted a replaced manifest, and starved a distant holder

Independent model-run tests found the first three. The last came from reading the code.

| Symptom | Cause | Fix |
|---|---|---|
| Behind a proxy that retries, one `Update` incremented a counter twice | A 412 counted as proof that the write had no effect | The manifest has the IDs of its last 128 writes. After a conflict, the call looks for its own, and fails as uncertain if the list no longer reaches that revision |
| After a deletion and `Create`, a stale holder wrote | An open `Manifest` could not tell the new object from the old | Each manifest has a random ID. The example calls `Create` only as a separate command |
| A holder 150 ms away never wrote beside a busy near one, even a stale one | Only the loser of a conflict backed off | After three conflicts it asks for a pause in a second object, which each attempt reads in parallel with the manifest |
| One 503 failed `Open` | The SDK's retries were off for every write | They are on, because repetitions are now recognized |

One ID of the last write would not do: another permit can write between the two copies. The page also omitted `GetObject` on the probe.

Tests: `fence/s3fence/replace_test.go`. `LostResponseAppliesTheChangeOnce` now expects success instead of an error, with the same count.
Cost: one more GET for each attempt, up to 2.4 KB in the manifest, and a pause of twice the slow writer's attempt for each request. Holders of 0.7.0 reject a newly created manifest.
