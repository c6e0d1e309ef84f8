# A standard CRL for gRPC and HTTP callers

**Problem.** Only Meridian's clients read `revoked.txt`, so curl and gRPC libraries accepted a revoked node certificate until it expired.

| Option | Result |
|---|---|
| OCSP stapling | The holder of a stolen key omits the staple, and few stacks enforce Must-Staple. It also needs an online signer |
| Short-lived node certificates | It would protect every stack, but needs `ca.key` online, and an outage of the signer would stop the cluster |
| A CRL that `certs` writes | Chosen. Each caller must load it |

Earlier authorities have only the key usage `keyCertSign`, and OpenSSL rejects their CRLs. `certs` signs such a root again with the same name and key, so no certificate changes.
The CRL expires with its authority: a shorter period would bound the use of an old copy, but a missed renewal would reject every node.
