# `meridian elect` resigned before its reader had seen the end of stdout

- **Found by** an independent model-run test of the clients, on processes.
- **Symptom.** With `meridian elect ... > >(worker)` or `timeout 1h meridian elect ... | worker`, a worker that needed 300 ms to stop ran beside its successor after SIGTERM.
- **Cause.** `elect` closed descriptors 1 and 2, and assumed that the reader had its end of file. Bash leaves another descriptor open, and a wrapper keeps its own until `elect` exits.
- **Fix.** It closes all of its own copies, and asks the kernel whether a writer remains: `POLLHUP` for a pipe, and an epoll registration for a socket. Unless none is known to, it exits at once without resigning.
  It also prints the term only when stdout has room, so it knows whether the reader can have it.
- **Cost.** Behind a wrapper, and for any pipe on macOS, the next term waits for the session's expiry. `exec` or `--stop-timeout 0` avoids that.
- **Test.** `TestElectResignsOnlyAfterTheEndOfItsReadersInput`.
