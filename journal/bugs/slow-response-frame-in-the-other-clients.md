# The Java, Python and TypeScript clients stayed on a gateway whose link was slow

- **Found by** an independent model-run test of [the Go client's fix](slow-response-frame-prevented-a-failover.md).
- **Symptom.** While one response frame arrived for longer than the TTL, the client tried no other gateway, and lost its locks.
- **Cause.** The 3 s limit for an answer started only at a complete response.
- **Fix.** It starts at any input.
- **Cost.** As in Go, a frame that takes over 3 s [causes a failover](../../docs/known-issues/slow-request-causes-no-failover.md) even if all links are slow.
- **Tests.** The conformance scenario `SlowResponseFrameCausesAFailover`, which failed for these three clients, and `test_slow_response_frame_causes_a_failover`.
