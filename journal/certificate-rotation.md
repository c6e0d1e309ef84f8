# Rotating certificates without a restart

## Problem

The certificate, its key and the authority bundle are three files that change at different instants, possibly through
a tool that writes in place. A node that loads a mixture cannot accept any connection.

## Options (reasoned about, not measured)

| Option | Objection |
|---|---|
| Reload on SIGHUP | The client library has no signal of its own. |
| Watch the files, or poll from a goroutine | Needs a dependency or a `Close` method in a package that every client links. |
| Compare modification times | Misses a copy that preserves them. |
| **Read the files at each handshake, and parse them if the bytes differ** | Chosen. |

The three files replace the previous set together, only if all parse, the key matches, and a node's own certificate
verifies against the new bundle. Only one handshake reads at a time, so a stalled disk delays one connection. A bundle
that is cut exactly between two certificates cannot be told from a complete one.

`tls.Config` fixes its authorities, so verification is in `VerifyConnection`. `GetConfigForClient` was rejected: the
configuration that it returns would omit the ALPN protocols that an HTTP server adds to the outer one.

## Revoking one certificate

After `--reissue`, the old certificate still took locks.

| Option | Result |
|---|---|
| A signed CRL | Existing authorities lack the `cRLSign` usage. The list has the same trust as `ca.crt` beside it, so a signature adds nothing |
| A key in the configuration file | Clients have no such file, and must reject a stolen node certificate too |
| Extra PEM blocks in `ca.crt` | Distributed for free, but other TLS libraries read that file, and might fail on the blocks or trust them |
| Serial numbers in `revoked.txt` | Chosen. Not fingerprints: anyone can change an ECDSA signature, and with it the fingerprint, and keep it valid |

`--reissue` revokes by default, since forgetting `--keep-previous` costs reconnects, and forgetting to revoke leaves a stolen key
working. Open connections register with their certificate, so the check each second costs one step per certificate, not per connection.

At first a node that lacked the newest file accepted the certificate, and nothing reported that.

| Option | Result |
|---|---|
| Compare digests of the lists in `status` | Only a warning: the node still accepts the certificate. Not built |
| Keep the list in the global log | A revocation would need a global majority, and a restore would undo it. Not built |
| Pass on every known serial number | A mistaken revocation could be undone only by stopping all nodes at once. Not built |
| Send the serial numbers of the node's own file to all nodes, every 5 s | Chosen. A cluster without revocations sends nothing |
