# The Redis fence trusted a promoted replica whose statistics showed nothing

- **Found by** the model-run fix of [a forgotten promotion](redis-fence-forgot-a-promotion.md), as a known issue.
- **Symptom.** After `repl-backlog-ttl`, a former holder passed on a promoted replica that had run `CONFIG RESETSTAT`, or that ran Redis 6.2.
- **Cause.** Only `total_net_repl_input_bytes` then shows the promotion. The script read a missing or reset count as 0, and ignored it after `CLUSTER MIGRATION`.
- **Fix.** It rejects a server without that count, with a count above 0, or with `CONFIG RESETSTAT` in its command statistics.
  Using `master_repl_offset` before Redis 7 failed: it was 0 on a promoted replica of 6.2.6 that had received only the snapshot.
- **Cost.** Redis 6 needs the opt-out. After `CONFIG RESETSTAT`, or an import with Redis's `CLUSTER MIGRATION`, every call fails until the server restarts. Each call reads one more `INFO` section.
- **Tests.** `TestFailoverAdmitsNoStaleHolder` and `TestClusterKeepsTheMarkInTheSlotOfTheData`, on Valkey. Redis 6.2.6 was checked once. `CLUSTER MIGRATION` was not run.
