# Serial numbers of several issuers

**Found by** an independent model-run test of certificate handling.

**Symptom.** A root and an intermediate both numbered their certificates from 1000. Revoking the client with that number revoked the intermediate, and so every node.

**Cause.** `revoked.txt` recorded no issuer, and each number was compared with the whole chain.

**Fix.** For a number of up to 64 bits, `certs revoke NAME` records a hash of the issuer's name. It is in the line's comment, so earlier releases and the other
languages' clients still read the file, and reject no less than before. `--serial` has no issuer, and rejects the number of an authority in the directory.

**Rejected.** Applying numbers to leaves only would accept an intermediate again that is already revoked.

**Test.** `TestRevocationByNameSparesEqualSerialNumbersOfOtherIssuers`.

## Revoking a trusted intermediate had no effect

An independent model-run test of certificate files revoked an intermediate that `ca.crt` also had. The command succeeded, but only presented certificates are checked, and
that one's clients presented none but their own. The command now rejects it, which also covers the three other client libraries: `TestTrustedAuthorityCannotBeRevoked`.

A model-run review noted that a line that was added by hand, or on a machine with another `ca.crt`, still had no effect. The nodes and all four clients now also check the authority in the CA file
that has signed a presented certificate. A short number needs its `issuer-hash` for that: release 0.5.0 listed leaves by their number alone, and a root that shares one would stop the cluster at the upgrade.
Tests: `TestListedAuthorityOfTheBundleIsNotTrusted`, and the conformance scenario `RevocationCoversTheCAFile`.
