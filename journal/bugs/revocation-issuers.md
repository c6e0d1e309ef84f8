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

**Failed, and open.** A model-run review noted that a line that was added by hand, or on a machine with another `ca.crt`, has no effect on an authority in that file. The nodes and all four clients were changed to check
the authority that had signed a presented certificate. An independent model-run test of that change found a worse bug, so it is undone. Given a misordered file, `certs --reissue` of 0.5.0 lists the root's number, under the name of a client.
That is harmless in 0.5.0, but kept every upgraded node from starting. The rule also missed a listed root above a trusted intermediate, and rejected the clients of a renewed authority.
Removing the authority from `ca.crt` revokes it. `TestListedAuthorityOfTheCAFileIsRejected` is the expected failure.
