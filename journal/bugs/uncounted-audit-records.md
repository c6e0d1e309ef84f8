# Failed audit writes were not counted

An independent model-run test of the audit log made its writes fail during 20 denials. The next line had no `dropped_count`, because only the queue counted omissions.
The writer now adds the records of a failed write to the next line. `TestAuditLogCountsRecordsThatItCannotWrite` shows it.
