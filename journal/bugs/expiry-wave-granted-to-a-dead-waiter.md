# A wave of expiries let a dead waiter get locks

**Found by** an independent model-run test of the changes to probes. The cause is also in 0.7.0.

**How it showed.** A client waited for the locks of holders that expired 300 ms apart, and froze. A live holder released another lock 3 s later. The frozen client was granted it, and the live waiter behind it waited 9 s.

**Cause.** Each holder that was about to expire postponed the time at which its waiters' sessions become stale, whether they answered their probes or not. A session that is not stale is granted without an offer.
Probes that a busy leader defers to later ticks have the same effect, because they time out only after the holder's expiry.

**Fix.** After a probe, a session must be heard before the next postponement. It becomes stale if it is silent for 250 ms. Only the leader's decision changes, and no rule for applying an entry.

**Test.** `TestProbesForFurtherHoldersDoNotPostponeASilentSessionsStaleTime`.

**Cost.** A client whose round trip exceeds 250 ms may get an offer instead of a grant at an expiry.

**[Fixed later](answered-probe-gave-another-lock.md).** A session that was heard less than 250 ms before a probe was due keeps that one postponement. With the interval of the scan, it can be granted any lock directly for up to 1.25 s after it was last heard. The mark is per session, so a direct grant at the expiry needs that.
