# A `fast` takeover repeated the wait of a recent move

**Found by** an independent model-run test of the operator's tools.

**How it showed.** If the destination of a move was lost within 8 s, the takeover took 16.7 s instead of 13.

**Cause.** The progress of a short residual validity was logged only at its end. A takeover starts the logged remainder again, so it waited for all 10 s of the move's, after the lease's 3.5 s.

**Fix.** The leader also logs that progress while a lease with namespaces is revoked, which precedes its expiry. That costs at most eight entries for each residual validity.

**Test.** `TestFastTakeoverRepeatsNoWaitOfARecentMove`
