# Two multi-lock acquisitions of one session starved

- **Found by** an independent model-run test of queues.
- **Symptom.** With a delay spike of 2 s every 7 s, and tries of their free locks, neither was granted in 74 s. Release 0.5.0 granted both after 30 s.
- **Cause.** A missed probe [exempted one acquisition](multi-lock-waiter-frozen-after-probe.md) from further probes. The other's next miss disconnected the session, so both lost their positions.
- **Fix.** The exemption covers every multi-lock acquisition of the session, until it has no waiter.
- **Cost.** If such a session freezes, it blocks its free locks for half of its TTL. A session that always has a waiter stays exempt.
- **Test.** `TestMissedProbeExemptsEveryReservationUntilTheSessionHasNoWaiter`.
