# Behind the agent, a busy watcher lost its own locks

**Found by** an independent model-run test of the host agent, on processes, with no fault.

**Shown.** A Python client that watched 2,000 busy locks lost its lock after about 20 s. Connected directly, it kept it.

**Cause.** The gateway skips states only while its connection is behind, and the agent always reads that connection. The agent queued every state, the answers to renewals waited behind them, and from 1 MiB it stopped reading the client's requests.

**Fix.** From 16 KiB of unread output, a state replaces the unread one of the same request, in place. A separate queue for states would have let a `PING`'s answer overtake them, and so confirm an outdated view.

**Test.** `TestWatchesOfASlowClientSkipToTheLatestState`. The test of the limit on unread output now uses one ID for each state, because equal ones no longer accumulate.

**Cost.** The agent decodes each response that enters that backlog.
