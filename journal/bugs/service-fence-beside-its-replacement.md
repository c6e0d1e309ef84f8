# The service fence accepted a stale holder beside a replacement process

An independent model-run test started a second process on the same file while the first still served. The successor wrote through the new process, and the
former holder then wrote through the old one. The manual said that a file lock ensures one process, but the guard took none. The guard also kept 415 bytes for each lock name, forever.

| Option | Assessment |
|---|---|
| Let a validation expire, or validate each request | It misses a handler that is already running in the old process, and stops the service with the cluster |
| A lock file with a default path | Containers do not share it, and unrelated instances of one program would |
| **`OpenGuard` locks a file that the caller names** | Chosen. Each operation also checks that the path is still that file |

`NewGuardWithoutLockFile` is the explicit exception. Idle locks beyond 65,536 are evicted with their validations, which is as safe as a restart.

Tests: `TestOneGuardServesTheState`, `TestEvictedLockAdmitsNoStaleHolder`, and `ServiceRestart` on real processes.
Cost: callers of `NewGuard` must change, two processes cannot overlap in a deployment, and each request makes one `stat` call.
