# Live clients lost their locks

Independent model-run tests of the clients and of certificate rotation found these causes.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A reconnect while the new key is installed, but not yet its certificate | Java, Python and TypeScript kept no earlier credentials | They keep the last files that were complete and matched, as Go does | The conformance scenario `PartialRotationKeepsCredentials` |
| A reconnect while Node's thread pool is full | Each read of a TLS file waited in its queue | The files are read synchronously | `dial.test.ts` |
| Closing a blocking Python elector with 12,000 campaigns | All threads woke at once, and starved the one that renews | 64 wake in each iteration of the event loop | `test_campaign_threads_wake_in_batches` |
| A request between regions is lost, and its grant arrives after 3.2 s of a TTL of 3.3 to 3.5 s | The grant ended before its first renewal was answered | A grant with less than a fifth of its validity left is requested again, not delivered | `vectors/late_grants.yaml` |
| Python adopts a degraded connection that has become suspect and closed during the pass | It assumed that a search for a replacement was running | It checks that | `test_dialing_continues_after_a_connection_closes_before_its_adoption` |

Python now reads its TLS files on a thread, and waits at most 1 s for a repeated read, so a stalled file system does not stop renewals.

An earlier retransmission by the gateway would only move the late grants to other TTLs, and would not cover other delays.

## Cost

A late grant takes one more round trip. If the session ends first, the acquisition restarts, and finds the lock held until that session expires.
A stalled file system blocks a TypeScript client's event loop when it dials. Dialing with the previous files whenever the pool is slow would instead miss new revocations.
