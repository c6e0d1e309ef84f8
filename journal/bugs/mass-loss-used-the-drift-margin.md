# The notices of a mass loss used the margin for clock drift

- **Found by** an independent model-run test of the clients.
- **Symptom.** With `max_clock_drift = 0.01`, 20,000 Python terms need 2 s for their notices, and the next terms could start 0.2 s after the first notice.
- **Cause.** Python let notices follow the deadline by 0.2 of the validity, and Java by 0.08. That time shrinks with the setting, and real drift uses it up.
- **Fix.** Both reserve the notices' whole time before the deadline, up to 30% of the validity.
- **Cost.** Grants outlast a shorter outage: by 0.1 ms for each Python term, and 0.4 ms for each handler or `onEnd` future. That is 2 s for 20,000 terms.
- **What remains.** [Notices beyond that limit](../../docs/known-issues/mass-loss-precedes-the-next-terms-with-a-low-clock-drift.md).
- **Tests.** `test_mass_loss_precedes_the_next_terms_with_a_low_clock_drift` and `stagesStartBeforeTheDeadline`.
