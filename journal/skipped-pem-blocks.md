# Revoking one identity revoked its intermediate

An independent model-run test of certificate files saved a chain with a byte order mark. Go's PEM decoder skips a block that it cannot parse, so `certs revoke NAME`
took the intermediate for the leaf, and every identity of that issuer was rejected.

Go's readers now remove byte order marks, and reject a file with a skipped certificate. `TestNoCertificateOfAChainIsSkipped` and `TestCredentialsMayHaveByteOrderMarks` show it.
