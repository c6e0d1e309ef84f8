# Untrue statements about certificates

**Found by** independent model-run tests of the operator's tools and of the clients.

| Symptom | Cause | Change |
|---|---|---|
| `certs init` printed "kept" for a missing `ca.crt`, and succeeded | `CreateAuthority` reports the same error if only `ca.key` exists | It now fails, and names the file (`TestCertsInitRejectsAnAuthorityKeyWithoutItsCertificate`) |
| The rolling restart that undoes a node's revocation stalled | That node is not ready while its peers still reject it | The manual restarts it last, which passed on real processes |
| With the root's number in `revoked.txt`, nodes reject only TypeScript and Python clients | OpenSSL appends the root to their chains, and a node checks only the presented certificates | Open; no fix was tried. The expected failure `TestListedRootHasOneEffectOnEveryClient` gives a node's verifier both chains |
| TypeScript and Python reject a CA file that has only an intermediate | OpenSSL requires a chain to a root by default | Open; no fix was tried. `VERIFY_X509_PARTIAL_CHAIN` and `allowPartialTrustChain` are the candidates. `test_ca_file_needs_only_one_authority_of_the_chain` is Python's expected failure; TypeScript has none |
| `certs init` prints "kept" for an empty `ca.crt` or a dangling link, and succeeds | It reads that file only if it issues a certificate | Open; no fix was tried. `TestCertsInitRejectsAnEmptyAuthorityCertificate` is the expected failure |
