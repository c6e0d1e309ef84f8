# A renewal that dropped host names

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `certs init --reissue --keep-previous`, HTTP clients that used a name from an earlier `--host` could not connect.

**Cause.** Only the certificate recorded those names, and the command did not read it.

**Fix.** Without `--host`, a reissued certificate keeps the hosts of the one that it replaces. With it, they are replaced, so a name can still be removed.

**Test.** `TestReissueKeepsTheHostsUnlessOthersAreGiven`.
