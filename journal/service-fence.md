# Fencing HTTP and gRPC services

## Problem

`fence.Guard` forgets its marks at a restart, so a service with durable state then accepts a stale holder. Services also had no agreed way to receive a token.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| After a restart | Validate each grant with the cluster once | Validating only the first token of a lock is wrong for permits: with token 5 valid in slot 0, the stale token 6 of slot 1 passes although 7 replaced it. Validating every request costs a round trip, and stops the service with the cluster. Marks in a file need an fsync, and a second place to back up |
| The header | One URL query for each lock | One header for each field cannot carry two locks, and lock names need an encoding anyway |
| Modes | Exclusive, unless the resource allows more | With any mode allowed, two readers would run a writing handler at once |
| A holder that pauses in a request | The successor cancels the handler's context and expires its connection's deadlines, and then waits for it | Buffering the request and the response needs a size limit and ends streaming. Doing nothing blocks the successor for as long as the holder is paused |
| Stores | The middleware takes only the validating guard. Replicated services parse the claim and call their store's fence | With a store interface, a handler would send its response before the middleware commits, and a plain `fence.Guard` would fit and be unsafe |

Validating each grant has a second effect: a token of another lock, or a wrong slot, cannot raise a mark and so lock out the real holders.

The middleware costs 2.3 µs for HTTP and 1.5 µs for gRPC, which did not justify a faster parser.
