# The Redis fence forgot a promotion after an hour

An independent model-run test of the clients promoted a replica that lacked the successor's mark. The fence rejected that server, but accepted the former holder once `repl-backlog-ttl` had passed.
It recognized a promotion only by `second_repl_offset`, which Redis and Valkey reset when they free the backlog.

The script now also rejects a server whose `total_net_repl_input_bytes` is not 0. Redis 8.8 counts the import of a slot there too, so that count is ignored after `CLUSTER MIGRATION`. Valkey 9.1 counts imports separately.
A server without that field, or whose statistics were reset, still looks like any other primary. The known issue about restored stores lists those cases.

Test: `TestFailoverAdmitsNoStaleHolder`.
Cost: one more `INFO` section in each call.
