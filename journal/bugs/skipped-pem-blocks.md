# Revoking one identity revoked its intermediate

An independent model-run test of certificate files saved a chain with a byte order mark. Go's PEM decoder skips a block that it cannot parse, so `certs revoke NAME`
took the intermediate for the leaf, and every identity of that issuer was rejected.

Go's readers now remove byte order marks, and reject a file with a skipped certificate. `TestNoCertificateOfAChainIsSkipped` and `TestCredentialsMayHaveByteOrderMarks` show it.

## The other clients, and revocation lists

A search for the same mistake found more of it:

- The Python and TypeScript clients skipped an authority whose first line was damaged, and replaced their working credentials with the rest. All clients now reject such a file.
- That check at first made Python reject a CA file with a mark after an empty line. It now removes those marks; in its own chain, which it can load only from a file, such a mark is an error.
- The Java client could not use certificates with byte order marks. It now removes them.
- In a concatenation of revocation lists, Go and Python took a line with a byte order mark for invalid, so a running client accepted that certificate. They now remove every mark.

The conformance scenarios `ByteOrderMarksAreIgnored` and `DamagedAuthorityKeepsCredentials` show these.

A second independent model-run test got the same effect with a leaf that was indented, on one line, or after its issuer. `certs revoke NAME` now rejects a first certificate that is an authority with another name.
