# After `runtime.Goexit` in `Lead`, the term stayed valid until its release

- **Found by** an independent model-run test of the clients.
- **Symptom.** A goroutine under `leadership.Context()` had none of the stop timeout.
- **Cause.** Only the context of `Lead` was canceled.
- **Fix.** The leadership's context and validity end with it, as in the other clients.
- **Test.** `TestGoexitEndsTheTermBeforeItsRelease`.
