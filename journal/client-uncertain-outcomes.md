# What the client does when an outcome is unknown

A session keeps renewing while it has other work. So an acquisition that the caller gave up, but the server granted, stays
held by nobody for as long as the session is busy. The cases below were found by reading the protocol and the router; none
was measured on a cluster.

## A wrong guess: a shed request needs no CANCEL

The first version sent no `CANCEL` when an acquisition's only transmission got `RESOURCE_EXHAUSTED`. The motive was real:
`CANCEL` is logged and has priority, so canceling each refusal turns shed load into log writes. The assumption was that only
the client makes copies of a request. The router's source shows otherwise: it sends unanswered batches to a new leader under
the same request IDs, and answers `RESOURCE_EXHAUSTED` if that leader is overloaded, although the old leader may have
committed them. The client now always cancels. Avoiding that cost needs a refusal that promises that no copy was forwarded.

## Cleanups during an outage

With independent retries, each failed acquisition leaves a `CANCEL` that retries 10 times a second for up to a TTL. At
10,000 failures/s and a 10 s TTL, that is 1M requests/s by arithmetic. A longer backoff would reduce it, but would delay
freeing locks after recovery. Instead one cleanup per attachment retries, and the others are sent once it is answered.

## A grant event before the first response

An unconfirmed attachment lives for one TTL, but that figure ignores the delegation lease, and an event carries no
validity. Accepting the event could give a grant that outlives the lease. Storing the token until `QUEUED` arrives would
add a state. The client sends the acquisition again, and the response brings the token and the validity together.

## Retries that change their meaning

- `FORCE_RELEASE` with token 0, retried after a lost response, could revoke the next holder. The client reads the holder
  first and names its token.
- A retried `PROCLAIM` has a higher request ID than a newer one in flight, so it would win. Each grant sends one at a time.
- A watch that filters repeats on arrival still shows a slow consumer "vacant, vacant" when it skips a holder. The filter
  compares with the state that the consumer last took.
