# A broken audit log was reported only at the next action

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** `status` was healthy until a gateway had rejected an operator's action.
- **Cause.** An idle gateway checked only the free space.
- **Fix.** It also checks the permissions, a read-only volume and the process's limit on file sizes each second. At a start and after a failure, it allocates the next line's space in the file itself. Idle checks write nothing, so an error that only a write meets, such as a bad sector, still shows at that write.
- **Tests.** `TestAuditLogReportsItsFailureBeforeAnAction`, `TestStatusReportsAFailingAuditLogBeforeAnAction`.
