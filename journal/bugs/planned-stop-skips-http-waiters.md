# A planned stop of a gateway skips its live HTTP waiters

- **Status.** Open. Release 0.5.0 has it too. No fix was tried.
- **Found by** an independent model-run check of recorded histories against the order of the queue.
- **Symptom.** After SIGTERM of their gateway, 20 of 20 calls that were repeated 100 ms after their turn got `CANCELED`. After SIGKILL, none did.
- **Cause.** The drain ends the adapter's connection, and `Router.Disconnect` reports its sessions. The owner then skips them without a probe, and a single-use ID cannot queue again.
- **Proposed fix.** Report no disconnection for the adapter's connections. A planned stop would then share the known issue of a crash, in which an abandoned call is granted.
- **Test.** `TestHTTPCallerKeepsItsTurnAfterAPlannedStopOfItsGateway` is the expected failure, in 20 of 20 seeds. The scenario closes the modeled adapter's connection itself.
  `TestOperatorCommandsHaveTheExpectedOutcome` passes it with a crash.
