# Revoking a cross-signed copy of a root also revoked that root

**Cause.** The copy has the root's name and key, so it verified the root's signature and counted as its issuer.

**Fix.** In all four verifiers, such a copy is no issuer while its root is in the CA file. Ending a lineage at a root was the first attempt. It left an intermediate
of that root with the copy as a second issuer, which rejected a peer that presents only its own certificate.

**Tests.** `TestRootOutlastsTheRevocationOfItsCrossSignedCopy`, and the conformance cases `RootOutlastsItsRevokedCopy`, `RootOutlastsTheIssuerOfItsCopy` and `CopyWithoutItsRootIsRevoked`.
