# The gRPC and HTTP adapter only answers offers

An HTTP acquisition outlives its call, so the owner must learn whether a call is still open. Gateways used to report
ended calls, in two phases with six attempts. A report could be lost with its gateway, could come too late for a turn, or could
overtake a repeated call. With an offer for each acquisition, silence is the report, and the adapter only has to stay silent without a call.

| Question | Options | Choice |
|---|---|---|
| Reports to a table that is still at format 5 | Keep sending them during a rolling upgrade, or delete them | Deleted. Without one, the old table can grant the lock to an abandoned acquisition whose session has another call open. It already did so after a gateway's crash, and the documented `Cancel` frees it |
| Where to count notifications | In each call, or once for each session at a gateway | For each session. With a count in each call, one offer made all N calls of the session repeat their `ACQUIRE`, so granting them all took about N²/2 writes. An event that arrives now costs one write |
| A waiting call of a session that holds a lock | Renew as before; renew nothing; renew only while it holds nothing | The last. An open call proves nothing about a frozen caller, which kept its other lock for up to an hour. Renewing nothing would end every long wait of a caller that follows the earlier manual |

A suspension's event names no acquisition, so it still makes all calls of that session repeat once.

A watch now shows a lock as free between a release and the grant to an HTTP waiter, because a release is published at once.

Tests: `TestHTTPWaiters`, `TestWaitingCallRenewsNoSessionThatHoldsALock` and `TestDeliveredNotificationsCostNoTransmissionOfOtherCalls`.
