# Clients accepted revoked gateways

An independent model-run test of certificates found two ways:

- The Java, Python and TypeScript clients read `revoked.txt` anew before each pass over the addresses. After its deletion, or during a copy,
  they connected to a gateway that they had rejected. They now keep every serial number that each file has listed in the process. As in Go,
  the valid lines of a malformed file count.
- With `NODE_TLS_REJECT_UNAUTHORIZED=0`, the TypeScript client verified nothing, because that variable sets the default of
  `rejectUnauthorized`. It now passes the option.

The cost is that undoing a mistaken revocation needs a restart of these clients too.

Tests: the conformance scenarios `RevocationOutlastsItsFile` and `RevokedGatewayIsRejected`.
