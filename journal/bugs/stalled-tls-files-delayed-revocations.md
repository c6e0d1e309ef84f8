# A server's stalled TLS files delayed its peers' revocations, without a log line

- **Found by** a model-run review of [the timeout of a handshake's read](stalled-tls-files-blocked-a-failover.md).
- **Symptom.** While a read of the files blocked, a certificate that a peer had revoked kept its connections, and nothing was logged.
- **Cause.** One loop read the files, closed revoked connections and logged.
- **Fix.** That loop waits 1 s for the read, logs the stall, and continues. The check after a stall reads the files again, because the stalled read may return old contents.
- **Test.** `TestStalledTLSFileIsLoggedAndDelaysOnlyItsOwnRevocations`.
