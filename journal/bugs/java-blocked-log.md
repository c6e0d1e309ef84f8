# A blocked log kept a Java election held

An independent model-run test of the clients let a handler throw while standard error was a full pipe. The election stayed held, with no worker.

The campaign's thread logged before it released the election. One separate thread now logs, from a queue of 16,384 records. Logging after the
release would instead leave a blocked thread behind for each failure. The cost is that an immediate exit can lose the last record.

Test: `blockedLogKeepsNoElection`.
