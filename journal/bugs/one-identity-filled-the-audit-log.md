# One identity could fill the audit log, and block every operator

- **Found by** reading, as the cost of [the log's size limit](audit-log-fills-the-volume.md).
- **Symptom.** One namespace's administrator fills the log in hours or days. That gateway then rejects the actions of all identities, until the file is rotated.
- **Cause.** The limit was shared.
- **Fix.** From half of the limit, each identity may add only 1 MiB, or a sixteenth of the limit if that is less. `status` warns once one has.
- **Rejected.** Reserving the second half for cluster administrators would still let one tenant block the others.
- **Cost.** A busy identity is rejected once the file has a third of the free space, instead of half. A restart renews each share.
- **The first fix was incomplete.** In an independent model-run test, names full of `<` added 3.8 MiB on a share of 1 MiB, because the line's encoder escaped them. On a small volume that could reach the limit. The encoder now leaves them as they are.
- **Tests.** `TestOneIdentityCannotFillTheAuditLog`, `TestAuditLineHasTheSizeThatItsShareIsCharged`.
