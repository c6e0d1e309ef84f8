# A leader had no limit on watches

- **Found by** an independent model-run review of the limits.
- **Symptom.** A leader's memory grew with the watches of every identity at every gateway.
- **Cause.** Only gateways limited them, each by itself. A feed's log also kept old changes up to its size limit, and the expiry of one feed visited every subscription of the table.
- **Fix.** A leader has 512 MiB for subscriptions, feeds and prefixes, and divides that as it does the tables' memory. Its rejection ends only the watches of the identity that was charged.
  Logs drop their sent changes after 10 to 20 s. An expired feed's subscriptions are deleted in slices.
- **Test.** `TestIdentityHasAShareOfTheLeadersWatches`, `TestEndedWatchesFreeTheirShare`, `TestFeedForgetsOldChanges`, `TestStepWorkOfExpiredFeed` and `TestLeadersLimitEndsOnlyTheWatchesOfTheReader`.
- **Cost.** Each subscription is also in a B-tree of its feed.
