# Two stop timeouts used the margin for clock drift

- **Found by** an independent model-run test of the clients, with `max_clock_drift = 0.01` and a cut.
- **Symptom.** The reader of `meridian elect` had 240 ms of its 500 ms. An asyncio term's plain task ran 250 ms into the next term.
- **Cause.** Both let a part of the stop timeout follow the deadline, because the next term starts 0.22 of the validity later. That time shrinks with the setting, and real drift uses it up.
- **Fix.** `elect` ends stdout one whole stop timeout before the deadline. A term's tasks have no time beyond it.
- **Cost.** `elect` outlasts an outage that is 0.5 s shorter. After a loss, a shielded cleanup is canceled at once.
- **What remains.** [The notices of a mass loss](../../docs/known-issues/mass-loss-precedes-the-next-terms-with-a-low-clock-drift.md) still use that margin.
- **Tests.** `TestElectEndsItsOutputOneDefaultStopTimeoutBeforeItsDeadline` and `test_untracked_task_takes_no_step_after_the_deadline`.
