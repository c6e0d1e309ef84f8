# A Java driver exited without a report

**Symptom.** In one run of `TestToleratedFaultsLoseNoLock`, one Java conformance driver exited within a second of a gateway's reboot, and failed the liveness check. The other drivers kept running.

**Cause.** Unknown. The workload discarded the exit status, and the standard output that was not a result.

| Candidate | Evidence |
|---|---|
| An uncaught exception, or a missing or stale jar | Both print on standard error, which was kept and is empty. The driver had served for over 40 s |
| The end of its input, which closes the client | The workload closes that pipe only after the run, and the driver's lock was not released |
| The kernel's out-of-memory killer | Its counter was 0 |
| A crash of the JVM | Possible. The JVM reports it only on standard output and in a file in the checkout, which was removed |
| A signal from another process | Possible. Process IDs wrapped around about once a minute, so a stale ID can name a thread of the JVM. A review found no such call in this repository |

**Change.** The error of an exited driver has its process ID, its exit status and its last output. Output that is not JSON ends the driver, where it used to block its callers. The JVM writes its crash report to the temporary directory.

**Tests.** `TestDriverExitErrorHasTheStatusAndTheLastOutput` covers the report. No test reproduces the exit.
