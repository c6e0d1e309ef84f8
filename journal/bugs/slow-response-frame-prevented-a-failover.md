# The Go client stayed on a gateway whose link was slow

- **Found by** an independent model-run test of [the fix for large frames](large-frames-looked-like-a-frozen-gateway.md), on processes.
- **Symptom.** The link from one of two gateways fell to 50 kB/s during 500 reads of 4 KiB. The client stayed there and lost a held lock. That of 0.7.0 switched after 0.2 s.
- **Cause.** Each part of a response frame restarted the 3 s limit for an answer, while the responses to renewals waited behind that frame.
- **Fix.** A part of a frame is input, but no answer. The client switched after 3.2 to 5.2 s, and kept its lock with the default TTL.
- **Cost.** A frame that takes over 3 s [causes a failover](../../docs/known-issues/slow-request-causes-no-failover.md) even if all links are slow. A TTL of a few seconds can end before the switch.
- **Test.** `TestSlowResponseFrameCausesAFailoverAfterTheAnswerTimeout`. The test of a stalled frame required the opposite, so its frame now lasts 2.9 s instead of 5 s.
