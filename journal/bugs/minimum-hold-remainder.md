# A rejection understated the rest of a minimum hold

A try for a retained lock reported 9m57s, while `meridian get` showed 12m8s. A retry after the reported time failed again.

The table measures a hold in its own age, which advances more slowly than real time by the margin for clock drift. A read converted that to real time, and a rejection did not.
The wait after a takeover had the same error. The table's scripts missed it, because their drift bound is 0.1%.

The rejection now gets its time and message where the drift bound is known, outside the replicated table. Both figures also include 100 ms, because the leader frees the lock on a tick after
the hold's end. `TestRetryAtTheReportedEndOfAMinimumHoldSucceeds` uses a drift bound of 10%, and failed before the change with 57.5 s against 70.4 s.

The figure is still too low if the group later has no leader, or if a revoked token stays valid beyond the hold. The next rejection then has the new remainder, or none.
