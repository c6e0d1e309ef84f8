# An HTTP Acquire was answered CANCELED, and took the lock

- **Found by** an independent model-run test of recorded client histories.
- **Symptom.** A caller that closed its sending side after the request got 499, which says that the acquisition has ended. It sent no `Cancel`, so its session kept the lock.
- **Cause.** `net/http` cancels the request's context at the end of the input, and Connect reports that as `CANCELED`: before the handler, within it, and for a truncated body.
- **Fix.** All three are `UNAVAILABLE`, for every unary call.
- **Test.** `TestHalfClosedAcquireIsNotReportedAsCanceled`.
