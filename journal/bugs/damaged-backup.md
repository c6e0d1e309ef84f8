# `init` accepted a damaged or foreign backup

**Found by** an independent model-run test of the operator's tools. The last three cases came from reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One flipped bit renamed a namespace, and `init` exited with 0 | The file had no checksum | The field `sha256`. Unknown fields are rejected, so a damaged field name does not turn the check off | `TestNoFlippedBitChangesTheDirectory` |
| Another cluster's backup was accepted | The file did not name its cluster | The field `cluster`, which the voter supplies | `TestInitRejectsInvalidRestoreFlags` |
| `--from-backup ""`, as from an unset variable, initialized without a backup | An empty value counted as no flag | A usage error | The same |
| `init` exited with 1 after it had formatted one of a node's stores | Each store was checked only when it was formatted | All stores are checked first | `TestRejectedInitFormatsNoStore` |

Earlier releases ignore both fields, so the version of the file is unchanged. Their own backups have neither field, and are read without these checks.

**Cost.** A backup cannot be edited unless its checksum is removed.
