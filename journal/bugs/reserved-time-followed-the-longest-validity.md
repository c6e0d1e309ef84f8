# The time reserved for loss notices followed the longest validity

**Found by** independent model-run tests of the libraries.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a change to `fast`, a Java process with 12,000 `onEnd` futures lost every lock | It reserved 30% of the longest validity that the session had ever had: more than a `fast` validity | The reserved time follows the validity down to 3.5 s | `reservedTimeFallsToThatOfTheFastPolicyAndNoFurther` |
| After the same change, thousands of Python's notices followed the successor's grants | The longest validity needed no reserved time | The same | `test_deadline_is_shortened_after_the_validity_has_fallen` |
| With 16,384 Python handlers, about 5,000 notices were late | A thread was counted like a listener, and no limit was enforced | A thread counts four times as much. Java and Python reject more than 1,000 elections for handlers, unless the configuration raises that | `test_reserved_time.py`, `ReleaseRuleTest` |

**Rejected.** Reserving by each response's validity alone. An isolated owner's validities fall to zero, and so would the reserved time, just when a mass loss follows.
A window of recent validities does not help either, because a client cannot tell that fall from a lease that runs down to a shorter duration.

**What remains.** If a lease is shortened to below about 2 s, such a process still reserves up to 1.05 s, and can lose its locks once. Its next session starts afresh.
