# A gateway whose router hung kept its clients

- **Found by** a review of [stalled watches](pushed-input-kept-watches-current.md). No fault that hangs only the router is known, so the test blocks its thread.
- **Symptom.** Every `PING` was answered, so no client left the gateway, and watches stayed current without any update.
- **Cause.** The readers answer `PING` by themselves, which saves a thread's wake-up.
- **Fix.** Reading pauses while the router has not ticked for 1 s. Clients then detect the gateway like a frozen process.
- **Rejected.** Dropping the `PING`: clients count the answers. Setting `gateway_degraded`: it only steers new connections, and the answer would still confirm watches.
- **Cost.** One atomic load for each slice of a frame. A connection that is already open gets one more answer, because a pause begins after a frame.
- **Test.** `TestPingsWaitForAStalledRouter`.
