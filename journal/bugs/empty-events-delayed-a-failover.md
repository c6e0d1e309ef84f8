# Empty events kept a client on a slow uplink until its lock expired

- **Found by** an independent model-run test of [the fix for large frames](large-frames-looked-like-a-frozen-gateway.md), on processes.
- **Symptom.** The link to one of two gateways fell to 50 kB/s, and the client sent a list of 10,000 elections. It switched after 3.2 s, and lost a lock with a TTL of 3 s. With a gateway of 0.7.0, it switched after 0.2 s.
- **Cause.** The gateway also sent empty events for a frame that could not arrive within the 3 s for which a client accepts them.
- **Fix.** After 0.5 s, it sends them only while the frame's rate so far suffices.
- **What remains.** Renewals [wait for up to 3 s](../../docs/known-issues/slow-request-causes-no-failover.md) behind a frame that is just fast enough.
- **Test.** `TestFrameThatCannotArriveInTimeGetsNoFurtherEvents`.
