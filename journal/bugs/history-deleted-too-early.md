# Histories were deleted by one clock, or by outdated limits

**Found by** independent model-run tests on processes. A previous owner kept a retention of 1 min after it was raised to 30 days, and the namespace returned to an empty history.
A leader whose clock was 31 days ahead for 5 s deleted its history, and never fetched it again. From reading: a clock that is behind gave blocks a time that had already expired, on every replica.

**Cause.** A replica took the limits from the last block that it had derived, and the time from the log or its own clock. A deleted range never counted as missing.

**Fix.** A write deletes nothing, unless the disk is almost full. Every 10 s, a replica takes the median of several clocks, then has the global group confirm the directory, and deletes by both.
A block also carries the median at which it was stored. A deleted range is missing again once the limits cover it. That replaces the rules of [the earlier fix](replayed-history-retention.md).

**Tests.** `TestPreviousOwnerDeletesOnlyByConfirmedSettings`, `TestOneClockDeletesNoHistory`, `TestLeaderWithASlowClockExpiresNothing` and `TestLongerRetentionFetchesWhatAPeerStillHas`.

**Cost.** A history exceeds its size by up to 10 s of records, and for as long as its replica reaches no global majority. Each replica with a history asks the voters every 10 s.
A cluster's only replica has no second clock, and tolerates a wrong one only for less than half of its last 10 min.
