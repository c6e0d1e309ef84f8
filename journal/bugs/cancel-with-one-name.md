# A cancellation that omitted locks left them held

- **Found by** an independent model-run test, as a lead.
- **Symptom.** A gRPC or HTTP `Cancel` without `additional_locks` succeeded. It removed a queued acquisition from every queue, but released only the named lock of a granted one.
- **Cause.** A grant does not record its other locks.
- **Fix.** From regional format version 5, a `CANCEL` with `single_use` that releases a lock also releases the session's other locks with that `acquire_id`.
  A session may hold a million locks, so a derived index finds them. A scan for each call would let one caller stall its group.
- **Unchanged.** A `Cancel` that names no lock of the acquisition ends nothing. It may follow an `Acquire` that was rejected for reusing the ID, while the first grant is in use.
  `Release` ends only the locks that it names, because its caller may still use the others. The four clients always name every lock.
- **Cost.** The first such `Cancel` of a session that holds other locks indexes them, and the index uses memory until the session ends.
- **Tests.** `TestCancelWithOneNameLeavesNoLockOfItsGrant`, and `grant_index_test.go`.
