# A waiter with a long TTL missed a free lock for a minute

**Found by** an independent model-run test of the client libraries, on processes.

**Shown.** The connections from the leader to a gateway stalled and were replaced. Ten waiters with a TTL of 5 min got their free locks after up to 59 s.

**Cause.** The offer and the event of the suspension were both lost. Only the answer to a renewal shows such a gap, and that came every TTL/5.

**Fix.** All four libraries renew a session that has a waiter at least every 2 s. A repeated event from the leader was rejected, because it would not cover a lost grant.

**Tests.** The scenario `lost-offer-to-long-waiter`, and a vector in `gaps.yaml`.

**Cost.** A waiting session with a long TTL causes nearly as many renewals as one with the default TTL.
