# Calls waited indefinitely when every gateway was revoked

An independent model-run test of certificates gave a client a `revoked.txt` that listed all of its gateways. Connects that wait for
availability, and queued acquisitions, never failed in Go, TypeScript and the command line.

Both dialers recognized only the errors of the TLS library's own verification, and the revocation check is a custom one. Its errors now have
the same type in Go, and a matching code in TypeScript. There is no cost.

Test: the conformance scenario `RevokedGatewayEndsWaits`.
