# A distant HTTP waiter with calls at two gateways is skipped

- **Status.** Open. Release 0.5.0 has it too. No fix was tried on real processes.
- **Found by** an independent model-run check of recorded histories against the order of the queue.
- **Symptom.** One session had waiting `Acquire` calls at two gateways, with a round trip of 250 ms to the owner. Without any fault, 21 of 1,457 were skipped and got `CANCELED`, and 24 of 1,369 in a second run.
  With both calls at one gateway, none of 1,543 was.
- **Cause.** A probe goes only to the gateway of the session's latest request. If that lacks the probed call, only the next poll answers. That is sent 200 ms after the previous one has returned,
  so polls that are aligned at both gateways leave a gap above the probe's timeout of 440 ms.
- **Proposed fix.** A probe for an unknown call makes the session's other calls poll at once. Or the delay of a poll counts from the previous one's transmission.
  Both send more renewals, and their effect on rate-limited identities and on [reports of abandoned calls](reports-multiplied-writes.md) needs a test.
- **Test.** `TestDistantSessionWithCallsAtTwoGatewaysAnswersAProbe` is the expected failure. It measures that gap on a fake clock, and requires that a round trip of 200 ms passes.
