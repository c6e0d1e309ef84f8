# A close kept the hold of a Go grant that was never returned

- **Found by** an independent model-run test of [the fix for failed acquisitions](failed-acquisition-left-its-hold.md), which raced `Close` with `Acquire` on processes.
- **Symptom.** 429 of 1,596 acquisitions that failed with `ErrClosed` left their minimum hold. Each such close also waited for the whole stop timeout.
- **Cause.** The core had accepted the grant before the close, so it expected a release. `Acquire` then found the grant invalid, and discarded it.
- **Fix.** A grant counts as the application's only once `Acquire` takes it. Until then, a close ends it like an unfinished acquisition.
  By reading, Java and TypeScript return such a grant, and Python withdraws it.
- **Cost.** None. **Tests.** `undelivered_grant_test.go` in `clientcore`.
