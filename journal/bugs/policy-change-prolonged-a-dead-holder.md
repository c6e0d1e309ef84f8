# A change of policy gave a dead holder a full TTL again

**Found by** an independent model-run test of recorded histories, on processes.

**Shown.** With a TTL of 10 s, `set-policy` or `set-max-ttl` kept a dead holder's lock for 21 s instead of 12.2.

**Cause.** Both are moves within one group. The end of a freeze renewed every session, although a frozen table records and shares its renewals like any other.
Sessions that an earlier move had delivered were renewed once more, when the group confirmed itself as the source.

**Fix.** The end of a freeze adds only its duration. From format 7, a freeze also forgets which sessions were inherited, once their source has stopped.

**Tests.** `TestChangeOfPolicyProlongsADeadHolderOnlyByItsFreeze`. `spec/residual.pml` no longer renews at the end of a freeze.
