# State per batch in the gateway's router

## Problem

One thread per gateway has to route over a million requests per second, survive leader changes without reordering a
session's commands, and run unchanged in the simulator.

## Decision

Reader goroutines decode and validate. The router sees runs of encoded requests with one namespace, copies them into a
batch, and remembers only the batch. It decodes again only to refuse requests. The alternative, a table entry per request,
would allow the gateway to retry a stale route itself; it was rejected without measurement for its map operations and
response decoding on the single thread. Clients have to retry in any case.

`BenchmarkForwardRequests` (128 acquires per frame, a shared AMD EPYC machine): 263, 277 and 226 ns per request for decoding,
validation and batching together, with no allocation per request. Validation alone takes 35 ns.

## Choices that were reasoned about and not measured

- **Only a replica's claim about itself sets the leader.** A follower's hint shows neither that the leader accepts batches
  nor that this gateway reaches it.
- **After `NOT_LEADER`, the same leader and term must answer a newer query.** A rejection comes with a `LeaderInfo`. If that
  still named the sender, as it could during a transfer, the gateway would resend its whole window in a tight loop.
- **Overload is decided per run, then per request.** Separate runs for acquires and releases would have length 1 in the
  usual alternating traffic. Runs mix both, and only a run that exceeds the window is decoded to let its releases through.
- **Windows are 2 MiB locally and 8 MiB remotely,** per kind of request: 35 ms and 140 ms at 60 MB/s. A `LIST` is charged
  32 KiB, because 2 MiB of 30-byte list requests would ask for gigabytes.
- **Unknown and duplicate fields are bounded.** Requests are logged as sent, so validating the decoded fields alone would let
  a valid acquire carry 1 MiB into the log.
- **A new watcher waits for a read that started after it subscribed.** The subscription's cached state would save a round
  trip, but can be older than a grant that the same client has already seen.
- **A watch ends after 10 s of `RETRY`.** A gateway with a stale directory would otherwise leave its watchers with an old
  leader and no error.
- **All IDs count from a random value.** Watch reads use connection 0 in every process, so with IDs from 1 a delayed reply to
  an earlier process could deliver another lock's state.

## Known costs

- A lost batch is resent after 3 s or more, unless the leader changes first (`lossy-links.md`).
- A forced release without a token is not deduplicated. Resent to a new leader, it can revoke the next holder. It cannot
  create two holders.
- The router does not decode responses, so the audit log has no outcome for a forced release.
