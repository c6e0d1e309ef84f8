# The client is a state machine plus a thin driver

## Problem

The client's deadline logic is half of mutual exclusion, so the simulator has to run it. The same code must carry 1M
operations/s from few connections, and fit 8,000 times into one load generator.

## Decision

`internal/clientcore` has no I/O, clock or goroutine. `client` adds a mutex, a reader, a writer and one timer. The
alternatives below were reasoned about, not built.

- **Completions are queued, not called.** Calling handlers inside the core would make every method reentrant. With a queue,
  the driver runs them outside its mutex and writes their requests together. The exception is the hook that cancels a
  grant's context, which must run before the release can reach the writer.
- **Callbacks never run on the caller's stack.** A callback that reissues a call that fails at once would recurse without
  bound, and a caller that holds its own mutex would deadlock.
- **One allocation per grant.** The `Grant` embeds the acquisition, its retry state and its list links, and is its own
  completion handler. The release reuses that retry state. A pool would shrink held grants, at the risk of use after free.
- **No timer per call.** All calls have one response timeout, so a list in send order is sorted by due time. Only delayed
  retries need a heap. Attachments are scanned only when a renewal or expiry is due.
- **One clock read per write.** A send time that is too early only shortens a deadline. The read before using a response
  is never skipped.
- **`Valid` does not declare loss by itself.** If it only compared the deadline with the clock, a renewal that had read the
  clock just before could extend the deadline just after, and `Valid` would go from false to true. On a passed deadline it
  advances the core under the mutex and asks again.

## Measurements

Against a mock gateway in the same process, over plaintext loopback, on a shared 32-core AMD EPYC.

| | |
|---|---|
| `BenchmarkPipelinedAcquireRelease`, one connection, 1,024 in flight | 2,454, 2,291, 2,211 and 1,696 ns per pair: 0.8M to 1.2M operations/s |
| Allocations per pair | 5, of which 4 are the mock's decoded strings |
| 2,000 clients with 5 sessions and 5 locks each, the mock's side included | 9.8 KB of heap and 8.4 KB of stack per client |
| A read sent to a frozen gateway, until another gateway answers it | 452 to 453 ms in three runs |

In the profile, the reader goroutine (decoding, callbacks, and encoding their requests) has 47% of the samples, and the
mock 20%. That goroutine limits one connection.
