# Three clients compared only a gateway's own serial number

A model-run review of the [issuers of serial numbers](revocation-issuers.md) found that the Java, Python and TypeScript clients ignored `issuer-hash`.
Revoking a client whose number equaled a gateway's locked them out. They also accepted a gateway under a revoked intermediate authority.
They now apply Go's rule to the gateway's chain. Python and Node expose no encoded issuer, so those two clients take it from the certificate's DER.

The Go client kept revocations for each result of `LoadTLS`, so a program that called it again forgot a removed line. They are now kept for each path.

A later independent model-run test found a regression of that change: Node completes a chain from the CA file, so only the TypeScript client rejected a trusted intermediate
whose number 0.5.0 had listed for a client. Its chain now ends before any authority in that file. The first version also counted a block that was commented out, which a further test found.
Node does not tell a presented authority from one that it has added. So this client accepts a listed one in the CA file even if the gateway presents it, which is within the [known issue](revocation-issuers.md).

Tests: the conformance scenario `RevocationMatchesIssuerAndChain`, `revocations.test.ts`, and `TestConnectWithMutualTLS`.
