# A takeover revived a session that was reported as expired

- **Found by** an independent model-run test of takeovers.
- **Symptom.** `RenewSessions` answered `expired`, the `fast` owner was cut off, and the secondary renewed the same handle.
- **Cause.** The answer to a renewal waits for no secondary, although it can show a session's end.
- **Fix.** Until the secondary has that end, a gRPC or HTTP renewal gets neither a validity nor `expired`. A delayed answer would cost the request's other sessions their renewal.
  A native client never uses a session again after such an answer, as after its own deadline, so nothing can contradict it.
- **Cost.** Such a caller learns of the end one renewal later. Its deadline is the same. **Test.** `TestRenewalReportsNoExpiryThatTheSecondaryLacks`.
