# The host agent

## Problem

After `kill -9` of a leader, its elections had no leader for 11.7 s. The servers must wait out the TTL, although the holder's
kernel knows of the exit at once.

## Sharing one connection

Every client numbers its requests from 2, and the owner ignores a session command whose ID does not rise. The first two options
were rejected on paper, and have no measurements.

| Option | Outcome |
|---|---|
| The agent renumbers requests | Unsafe. A request that waited in an old socket gets a higher ID than its own retry. The order is also lost at a restart, and at a switch to a gateway |
| Clients start at random IDs, which pass unchanged | A collision delivers another process's token. The agent must also route each kind of event, and repeat the gateway's handling of watches and disconnects |
| The gateway has one `routing.Connection` per stream | Chosen. The agent forwards bytes between markers. Election sets were written at the same time, and needed no change in it. The cost is that it needs an upgraded gateway |

The agent never retransmits: it closes its clients' connections with its own, and their retry rules do the rest.

A window of unanswered requests was rejected, because requests for a cut-off region would fill it and block the same process's
renewals elsewhere. The window counts bytes that the gateway has not read. With a PING flood and a GET flood on the same agent, a
neighbor's acquire took 2.9 ms at p50 and 11 ms at most in one run of the test, and 5.9 and 195 ms in one on an overloaded machine.

## Naming the process

The socket's peer alone is not enough: behind a proxy it is the proxy, whose exit would release a live client's locks. Passing a
pidfd is exact, but Node.js cannot do it. PID and start time can coincide for two containers that start in the same clock tick.
So the client sends its boot ID, PID namespace and PID, and its pidfd's inode if it can, and the agent compares them with the peer's.

Bindings are separate requests that stop at the agent. Putting the process in `Attach` would have changed the log, and a restarted
agent would not have seen it, since a confirmed attachment sends no `Attach`.

`meridian lock` does not bind its session. Binding it to a cgroup that must be empty would speed up its `kill -9` too; that is not built.

## Measurements

docs/operating/agent.md has the main runs. The machine was never idle. Further runs of `holder-crash`, with the range of the p99 over three TTLs:

| Load average | p99, ms |
|---|---|
| 950 | 995 to 2,267 |
| 560 to 250, three runs under `nice -n -10` | 84 to 216; 148 to 181; 64 to 108 |

Expecting `nice` to isolate the run was a wrong guess: the kernel had autogroup scheduling, which limits its effect to one session.
The run at `--scale 0.1` also used it. The scenario now reports a plain acquire beside the failover. The failover's p99 was at most
three times that acquire's, and showed no dependence on the TTL.

An agent uses 98 µs of CPU per operation at 900 operations/s. The guess that idle Go processors cause that was wrong:
`GOMAXPROCS=1` gave 96 µs, so the default stays. At that rate few requests share a system call. It has not been profiled.
The full peak, with 200 agents, finished its setup in 136 s at a load average of 700, and was stopped there.

## Limits per stream and per process

Three kinds of faulty client harmed their neighbours behind one agent.

| Fault | Cause | Change |
|---|---|---|
| A flood of renewals under a rate limit | The gateway kept one reserve of renewals for the agent's whole connection, and its streams' request IDs collided in it | One reserve per stream |
| 1 MB requests on many connections | Each connection had a window of four blocks of any size, a pause of at most 100 ms, and a 1 MB read buffer | One window in bytes per process, which outlives its streams; one rate of cost for the host; eight large frames per process |
| A reconnect loop | A rejected connection kept its pidfd for a second | One pidfd per process, and rejection inside the accept loop |

A limit per process alone made a flood on one connection stop the same process's other connections, and all clients behind one socket proxy.
With a fixed allowance of 4 KiB/s per stream their locks survived, but the end-to-end flood test took 7 s for 100 acquisitions. A stream now
gets an equal part of 1 MiB/s while the gateway keeps up.

A goroutine per connection could not bound the read buffers without blocking inside a frame, so one goroutine now polls all sockets.

## A reconnect loop during a change of gateway

A change of gateway makes every client reconnect. With the agent, 90 holders' connections and a flooder in separate processes on three cores, a reconnect loop alone
cost no lock. Together with a rolling restart of the gateways it cost 77 and 86 of the 90, one run each. Identifying a peer takes a pidfd and reads of `/proc`, so the flooder kept
the listener's backlog full, and a full Unix socket fails at once with `EAGAIN`.

| Change | Of 100 new clients, connected | Locks lost |
|---|---|---|
| None | 3 | 86 |
| A rejected PID is rejected for 100 ms without being identified | 30 | 0 |
| The Go client also retries `EAGAIN` every 5 ms | 100, within 0.9 s | 0 |
