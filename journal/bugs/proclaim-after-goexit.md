# `Proclaim` succeeded after `runtime.Goexit` had ended the term

- **Found by** a model-run review of [the previous fix](goexit-kept-the-term-valid.md).
- **Symptom.** During the stop timeout, a leadership that was no longer valid could still change the election's value.
- **Cause.** Only the driver knew of the early end, and the core still counted the grant as held.
- **Fix.** The core ends the grant, which also fails its queued proclamations.
- **Test.** `TestGoexitEndsTheTermBeforeItsRelease`.
