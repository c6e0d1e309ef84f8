# A cancellation that omitted locks left them held

- **Found by** an independent model-run test, as a lead.
- **Symptom.** A gRPC or HTTP `Cancel` without `additional_locks` succeeds. It removes a queued acquisition from every queue, but releases only the named lock of a granted one.
- **Cause.** A grant does not record its other locks.
- **Open.** No fix has been tried. Finding them needs a scan of all of the session's locks, and rejecting the call needs a new replicated field.
- **Test.** `TestCancelWithOneNameLeavesNoLockOfItsGrant`, an expected failure.
