# A restart deleted a history by its former retention

**Found by** an independent test on processes. A namespace had a retention of 1 minute, 13,592 grants, and then a retention of 30 days.
After a restart of its region 63 s later, every replica had deleted all of them.

**Cause.** Each write replaced the archive's settings. A restarted replica replays up to 64 MiB of its log, so it wrote blocks with the former
settings, and measured those against the present time. A former size limit had the same effect. So did a replica that was down during the change.

**Fix.** The archive keeps the settings of its latest block (`TestSupersededSettingsDeleteNothing`), and a retention is measured against
the time of the last applied entry unless the log is idle (`TestRetentionUsesTheWallClockOnlyInAnIdleLog`).

**Rejected.** The log's time alone: it does not cover the size limit, and an idle group would delete nothing.

[A later fix](history-deleted-too-early.md) has replaced both rules, which a previous owner still broke.
