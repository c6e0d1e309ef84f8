# One thread per role, with all I/O outside

**Problem.** The promises have to be checked under millions of fault schedules, on the code that ships. Code with
goroutines, channels and timers cannot be replayed from a seed, and retrofitting that later means a rewrite.

**Options.** All were reasoned about; only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Goroutines per stage (Raft, append, apply, reply), tested under `testing/synctest` | conventional; apply runs beside Raft | fake time, but goroutine order and `select` are not seeded, so no replay |
| A separate model of the protocol | small | checks the model, not the product |
| Each role is a single-threaded actor behind `actor.Environment` | the simulator runs production code; no locks around the lock table | Raft and apply share one core |

The last was chosen. The earlier spike put the lock table at about 0.5 µs per command and Raft's cost per batch, not
per command, so one thread leaves room for 1M operations/s provided that it does nothing else per request. That set the
other choices: gateways validate and authorize; the leader never decodes a request on admission; replies are encoded once
and copied to sockets by gateways.

`Flush` is the batching mechanism. It runs after each drained mailbox, so a lone request leaves at once and a busy actor
sends large batches, with no timer.
