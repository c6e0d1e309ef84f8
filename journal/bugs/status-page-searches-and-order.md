# The status page listed other locks' holders, missed a leader, and hid a lookup

**Found by** an independent model-run test of the page, in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "all holders" of `cfg` also listed those of `cfg2` | The link was a search by prefix | It selects the exact name | `TestListingOfOneLockOmitsLongerNames` |
| A search of the leaders for `books/S01`, as it is displayed, found nothing | The set's name was prepended again | Both forms match | `TestLeaderIsFoundByItsDisplayedName` |
| For an hour, finished takeovers pushed a lookup's result and critical warnings off the screen | The takeovers always came first | A lookup comes first, and the warnings precede the takeovers once all have finished | `TestLookupAndWarningsPrecedeFinishedTakeovers` |
