# The Redis fence accepted a stale holder after a crash

An independent model-run test killed Valkey, with its default persistence, after a successor's write. The former holder's write then passed. A failover or a flush had the same effect.
The script checked only the eviction policy.

It now rejects a server without `appendonly`, with a replica, or that was one, and a missing mark after a flush. The promoted side needs its own check, because a primary does not see a replica that is cut off.
`INFO` does not show `appendfsync`, and a script cannot run `CONFIG`. So the script rejects a call that would raise a mark until the client repeats it with those settings.

| Rejected option | Reason |
|---|---|
| Reading `appendfsync` only in `Advance` | `Run` also raises marks |
| Checking `appendonly` only when a mark is raised | After `CONFIG SET` and a restart, the server has an old snapshot and its defaults |
| `repl_backlog_active` as the sign of a replica | It stays set for an hour after the last replica |
| Binding marks to `run_id`, and validating with the cluster | It would also allow replicas, but every call in four languages would need a client of the cluster |

Tests: `fence/redisfence/durability_test.go`, and one in each other language.
Cost: two more round trips in a grant's first call, `INFO` in each call, and a new argument in Java and TypeScript. With the sync that the server now needs, a check took 0.45 ms instead of 0.07. A replicated server needs the opt-out.
