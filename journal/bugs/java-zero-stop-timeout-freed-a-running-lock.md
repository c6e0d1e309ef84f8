# With a stop timeout of 0, a Java close freed a running holder's lock

- **Found by** an independent model-run test of the clients.
- **Symptom.** The next holder started before the interruption.
- **Cause.** A close with no delay did not check the holder's thread.
- **Fix.** An adapter's close waits at least 1 ms, and then checks.
- **Test.** `closeWithZeroStopTimeoutKeepsTheLockOfARunningThread`.
