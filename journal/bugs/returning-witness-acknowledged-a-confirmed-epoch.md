# A returning witness acknowledged an epoch that its successor had confirmed

A rebuilt witness confirms expiries without an attestation, once the leases have left the epochs that its predecessor knows. That assumes that the predecessor applies
no more entries. But a predecessor that still runs can rejoin, and then receives the log in appends of 1 MiB. Its acceptor was still marked as caught up. So between two appends it
acknowledged an epoch whose expiry the successor had confirmed, and a cut-off owner granted a held lock with a lower token. No release had this bug.

The model missed it because a rejoin applies the whole log in one step there. The random scenarios missed it because their global log fits into one append.
It was found by comparing the model with the code, and `return-of-superseded-witness` failed with each of ten seeds.

A voter that finds that it may have been superseded now stops acknowledging until a linearizable read, as a replica does. Requiring that read after every recovery was rejected:
a change of the timeline recovers every voter while the log is frozen, and `majority` leases would then depend on extensions alone.
