# The activation of a standby could panic the Go client

- **Found by** an independent model-run test that paused the gateways of 100 clients without TLS.
- **Symptom.** The application died with `slice bounds out of range` in a goroutine of the library.
- **Cause.** The answer to the activation's `PING` could arrive before its write had returned. The connection's writer then used the same `netio.Socket`, which allows one writer at a time.
- **Fix.** A standby's writes form a chain, and the activation waits for the last one. The other clients write from one thread or event loop.
- **Test.** `TestActivatedStandbyHasOneWriter`.
