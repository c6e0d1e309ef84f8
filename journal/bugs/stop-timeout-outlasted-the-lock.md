# A Go session's stop timeout could outlast its lock

- **Found by** an independent model-run test of the clients.
- **Symptom.** With `WithStopTimeout` above a grant's validity, the next holder started during the timeout: after 3.5 s of 4.5 s in a `fast` namespace.
- **Cause.** A closing session sent no renewal, its timeout was silently cut to the TTL, and `Client.Close` disconnected after 2 s.
- **Fix.** A closing session renews until its deadline outlasts the timeout, and `Client.Close` waits for that timeout. The other clients have a fixed 500 ms, and their adapters reject more than half of a validity.
- **Test.** `TestLongStopTimeoutPrecedesTheNextHolder`, `TestCloseRenewsDuringALongStopTimeout`.
