# One ended session made a call's other renewals wait for the disks

- **Found by** a review of early replies.
- **Symptom.** While a majority's disks stalled under a write, `RenewSessions` got no answer if it named any ended session. Its live sessions were not extended, although renewals need no disk.
- **Cause.** The end might be uncommitted, so the whole request went through the log.
- **Fix.** Once that commit has taken 100 ms, the leader answers at once, with neither a validity nor `expired` for the ended session.
- **Not chosen.** That answer whenever an entry is uncommitted: a busy leader would then rarely report an expiry, even just after the caller's own `CloseSession`.
- **Cost.** A call from the first 100 ms of a stall still enters the log. It is answered when the gateway sends its batch again, which follows a later batch's answer or a probe after 1 s.
- **Test.** The scenario `ended-session-with-stalled-disks`.
