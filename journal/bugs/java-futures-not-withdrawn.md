# Timed-out Java acquisitions stayed queued

Independent model-run tests of the clients found a candidate in the queue after `completeOnTimeout`, and after `orTimeout` with a stage that blocks.
A handover to it left the election vacant.

The withdrawal was a dependent stage, which ran last, and only after a failure. The future now withdraws its call before the application's
completion takes effect. There is no cost.

Test: `anyCompletionWithdrawsBeforeDependentStagesRun`.
