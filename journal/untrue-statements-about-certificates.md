# Untrue statements about certificates

**Found by** independent model-run tests of the operator's tools and of the clients.

| Symptom | Cause | Change |
|---|---|---|
| `certs init` printed "kept" for a missing `ca.crt`, and succeeded | `CreateAuthority` reports the same error if only `ca.key` exists | It now fails, and names the file (`TestCertsInitRejectsAnAuthorityKeyWithoutItsCertificate`) |
| The rolling restart that undoes a node's revocation stalled | That node is not ready while its peers still reject it | The manual restarts it last, which passed on real processes |
| With the root's number in `revoked.txt`, nodes reject only TypeScript and Python clients | OpenSSL appends the root to their chains | Documented only, with no test |
| TypeScript and Python reject a CA file that has only an intermediate | OpenSSL requires a chain to a root by default | Documented only, with no test |
