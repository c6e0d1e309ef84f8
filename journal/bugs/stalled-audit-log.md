# A gateway with a stalled disk never answered operator actions

An independent model-run test of disk faults got no answer to a forced release within 40 s. The action waited for the audit log's sync
without a timeout, and would have been forwarded whenever the disk resumed.

The gateway now rejects the action with `UNAVAILABLE` 3 s after its arrival, and never forwards it. If the disk resumes, the `requested` line is
followed by a `completed` line with that rejection. Closing the log has the same timeout. The cost is that a gateway whose syncs take over 3 s
accepts no operator action. `TestStalledAuditLogBlocksNeitherActionNorClose` shows it.
