# Log readers that stall or exit

**Found by** an independent model-run test of failures that other systems have had.

**Symptom.** With a full pipe on standard error, the next election hung the remaining replicas. With a closed pipe, they died of SIGPIPE.

**Cause.** Actors wrote log records synchronously, and Go ends a process that writes to a broken standard error unless it handles the signal.

**Fix.** The server, the agent and the test server queue their records for one goroutine, and handle SIGPIPE. A full queue drops records, and their count is logged later.

**Cost.** A process that is killed or panics can lose the records that were still queued. A stop with a blocked log takes 2 s longer.

**Tests.** `TestServicesRunWithABlockedOrClosedLog`, `TestBlockedDestinationDropsAndCountsMessages`.
