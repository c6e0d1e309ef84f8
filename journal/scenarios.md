# Scenarios, and what they changed in renewals, planned stops and moves

Overload and mass expiry have their own entries. Figures are from 32 shared cores with a load average above 60.

## Design

- **Workers are `load` processes.** 40,000 connections exceed one process's descriptor limit, and the WAN emulator should
  not share a garbage collector with the generator. It also makes every client-side behavior a flag.
- **Clients fail inside their socket**, through `Config.DialContext`. A proxy would triple the descriptors. A dying client
  stops writing first and reads its last renewal's answer, so its deadline gives the exact expected expiry.
- **A slow disk is `strace` delaying `fdatasync`**, so a release build has no switch. With embedded gateways, tracing their
  socket calls stalled requests for up to 3.3 s. With separate gateways the slowest took 111 ms, and the gaps were 29 to 41 ms.

Three results of `renewals` were the generator's own doing. It counted the workers' closing sessions as log writes. An
election during the setup moved the leader's one entry into the measurement. And delayed writes make a client suspect its
gateway, so clients were free to redial when the synchronized phase ended; a status query timed out at that instant at
full scale. That cause was inferred, and the fix was run only at a quarter of the scale.

At a load average of 180, with a leader change every few seconds, one setup lost 4% of its sessions. It was not diagnosed.

## Renewals once per tick

The router sent a RENEW batch at every flush, though the leader answers once per tick. Cores per region at a quarter of the
peak population, with both builds running at the same time:

| Batches | Steady | Synchronized |
|---|---|---|
| every flush | 0.85, 0.84, 0.76 | 0.32, 0.36, 0.40 |
| every tick | 0.71, 0.72, 0.65 | 0.29, 0.29, 0.36 |

We expected synchronized renewals to be the hard case. They are the cheap one, because the cost is wake-ups. With batched
socket reads the steady figure fell to 0.44, and one region's full population took 0.79 against a target of 0.5. Its leader's
profile has 25% in system calls, 20% in the scheduler, 20% in the session timeout scan and 4% in the renewals themselves.
The scan's share is far above what reading 320 kB per tick should cost. Sampling in phase with the tick may inflate it;
that was not checked.

## Planned stop

The leadership transfer takes 4 to 17 ms. But the embedded gateway then closed all of its connections at once, so each of
about 2,700 clients would wait behind the others' handshakes; after a kill, 660 take 270 ms. The gateway now sends the
existing closing response to 1,000 clients per second before the transfer. Connecting before disconnecting would need a new
event in every client, and would save one handshake. With 8,000 connections the gaps were 46, 45 and 23 ms, and the slowest
acquires 156 to 213 ms. There is no comparable run without the drain.

A killed leader's gap is 290 to 375 ms. Using its closed connections to start the election early was not tried.

## Moves

With 100,000 locks and 30,000 waiters, between regions 90 ms apart, the pauses were 924 ms for a move, 474 for a policy
change, 860 for a drain and 648 for a failback. With 5,000 locks they were 197 to 322 ms. Two changes came from reading the
code, and have unit tests only:

- The 6 s timeout exists to bound the freeze, but also covered the first copy. The source now reports the copy's progress,
  which restarts it. A longer timeout would let a freeze outlast the sessions' TTL.
- The home group changed when a move started, so failback repeated a move that the operator had seen fail. It now changes
  with the transfer.
