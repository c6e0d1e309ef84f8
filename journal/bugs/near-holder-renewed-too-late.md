# A holder near its owner did not outlast four fifths of its TTL

**Found by** a model-run review of an earlier fix, which recorded it as a known issue.

**Shown.** Just before the answer to a renewal, up to TTL/100 plus a round trip less than four fifths of the TTL was left.

**Cause.** The interval was TTL/5, which leaves nothing for the alignment on the wall clock, the round trips, or the next attempt.

**Fix.** All four libraries subtract TTL/100 and 200 ms from that interval, down to the TTL/8 of a remote holder.

**Tests.** `TestNearHolderOutlastsFourFifthsOfItsTTL`.

**Cost.** With the default TTL, a session near its owner renews every 1.7 s instead of 2 s, which is 18% more renewals.
