# A frozen namespace did not renew HTTP sessions from 0.6.0

An independent model-run test let such sessions outlast an upgrade, and then hid the outcome of a move from its source. Three of four locks were lost, one of them only because it was renewed in the same call as an old session.

**Cause.** The source renews a gRPC or HTTP session only if its record says that it has a handle, because the destination then delays its close. Formats before 6 did not record that, and one such session failed the whole call.

**Fix.** From regional format 7, a freeze marks each session that has used acquire IDs, as only those callers do. The source answers for each session separately.
Marking at the upgrade instead could reach a source whose frozen table the destination already has, and the two would disagree.

**Cost.** A freeze reads each session's record once. An old session that has never sent an `ACQUIRE` is still not renewed then, but it has no lock.

**Tests.** `TestFrozenSourceRenewsAConvertedHTTPSession` and `TestFrozenSourceRenewsNoSessionThatTheDestinationMayClose`.
