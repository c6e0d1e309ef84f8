# A shorter delegation duration terminated every command under `meridian lock`

An independent model-run test of the operator's tools ran `delegation set-duration 5s`. All holders with the default TTL exited with 76. Renewals were
now valid for 3.3 to 4.1 s, but the watchdog still sent SIGTERM 2.5 s before the deadline.

When less than half of its TTL remains, `meridian lock` now reads the duration from the directory, and scales its margins with that if it is shorter.
Scaling them with the validity of responses was rejected: it also falls while a cut-off region's lease runs out, when the command needs its full margin.

Cost: up to about five reads of the directory by each `meridian lock` whose renewals are late, and one per TTL while the duration is the shorter.

Test: `TestCommandSurvivesReductionOfDelegationDuration`.

## Two cases that the first fix missed

An independent model-run test of the fix found both. A raised duration reached the directory before the grant's validity, so the margin grew too early; it now grows only
once half of the new TTL remains. A waiter that was granted after a reduction started with the old margin; it now reads the directory first.
The tests are `TestCommandSurvivesRestorationOfDelegationDuration` and `TestWaiterSurvivesAnEarlierReductionOfDelegationDuration`.

A test of that correction found two more. The raised TTL reached the watchdog with the previous deadline (`TestRaisedTTLArrivesWithItsDeadline`), and reading the directory needed a global majority; it now uses the gateway's copy.
