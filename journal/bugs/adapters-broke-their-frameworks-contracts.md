# Adapters broke their frameworks' contracts

**Found by** independent model-run tests of the adapters.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A blocking tooz acquisition raised for half a second of an outage | A grant shorter than `stop_timeout` was an error even for a waiting call | It tries again until its deadline, as Java does | `test_only_a_waiting_acquisition_retries_after_a_short_grant` |
| A nested tooz reader deadlocked with a waiting writer | A thread's hold belonged to one lock object, and `get_lock` returns a new one each time | The coordinator keeps the shared holds. Sharing the objects instead would let one caller release another's exclusive lock | `test_reader_reenters_through_another_lock_object` |
| `get_coordinator(url, member_id, lock_timeout=60)` failed | tooz merges keyword arguments with the URL's options | Only the URL's unknown options are errors | `test_keyword_option_of_another_driver_is_ignored` |
| A checked exception in `onGranted` ended a Spring candidacy | The initiator caught only `RuntimeException` | It campaigns again after any `Throwable` of a term | `candidateCampaignsAgainAfterAnyThrowable` |
