# Documented steps caused a takeover, or left moved sessions unexpiring

**Found by** an independent model-run test of the operator's procedures, on processes, with no fault.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| A new cluster took over its groups if the last replica started 25 s late. So did a creation just after `group add`. Minimum holds were then rejected for 29 hours | The leader revoked a lease whose group had had no chance to renew | A leader that saw a frozen round, or a group's addition, revokes none of that group's leases for their duration. A new leader has seen neither, so takeovers that include its election are no slower | `TestGroupHasTimeForItsFirstRenewalAfterALongRound`, `TestAddedGroupHasTimeForItsFirstRenewal` |
| After `region drain` and a stop, a dead holder's lock never expired | The command returned before the source had confirmed its moves | It waits for that | `TestOperatorCommandsWaitForTheOutcome` |

**Cost.** A group that fails just as a round ends is taken over one lease duration after that end, at the earliest.
