# A long-lived gRPC or HTTP session exhausted its gateways' request IDs

An independent model-run reading of the gateway suggested this, and a measurement confirmed it. One remote session with 32 concurrent calls through three gateways
advanced its request IDs five times as fast as the clock, because each retry leads the session's last ID by several round trips. After 3 minutes they were 12 minutes ahead.

A gateway remembers each used block of about one second until its clock has passed it, so that it never repeats an ID. At 16,384 blocks it rejected the identity's
commands with `RESOURCE_EXHAUSTED`. That load would need at least 70 minutes (calculated). With a native client that raised the ID before each HTTP call, call 16,484 failed.

The gateway now evicts the lower half of the blocks, and keeps all later raised IDs above them. The same 18,000 calls succeed.

Cost: after an eviction, another session of that identity that needs a raised ID also moves ahead of the clock, and can then need a retry at each change of gateway.

Tests: `TestRaisedIDStateIsBounded`, which used to expect the rejection, and `TestBlocksBehindTheClockAreEvictedFirst`.
