# A takeover's displayed time was up to 4 s early

- **Found by** a model-run test of the status page in a browser.
- **Symptom.** Beside the old owner's last grants, a timeline suggested two owners.
- **Cause.** The record used the command's wall clock, a median of readings that are up to 8 s old. That median must stay low, because it selects token ranges.
- **Fix.** From global format 6, a command also has a time for display: the median of the readings, each advanced by its age. A first version also omitted forward steps, and was still 2 s early on the simulator's slow monotonic clocks.
- **Tests.** The scenario `time-of-takeover`.
