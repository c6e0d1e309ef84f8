# `lock` warned of a process that had not survived SIGKILL

- **Symptom.** With five regions on one CPU, `meridian lock` in a `fast` namespace printed the warning, and its command's SIGTERM handler printed nothing.
- **Cause.** The warning's timer of 1 s included the scan of the host's processes. The handler has a quarter of a second under `fast`, in which a starved command may not run. That run was not traced.
- **Fix.** Only the sleeps between the scans count, and a scan after them must still find a process.
- **Check.** On three CPUs, the owner's region was cut off under six commands that ignored SIGTERM. Each ran its handler, and ended 0.24 to 0.26 s later.
  The three successors that were measured started at least 1.8 s after that. No warning appeared.
- **Tests.** `TestKillWarningNeedsASurvivor`.
