# A request that only queues starts no log write

## Problem

A lock with 1,000 waiters changed hands about 830 times a second, although a lone caller's request takes 0.7 ms. The previous
holder's request to queue again reached the leader just before the next holder's release. It started a log write, and the release then waited for
that write and for its own.

## Design

The leader holds back an entry while all of its requests would wait behind another session's grant. They keep their order, and
share the entry of the next other command. No rule of the log changes, so replicas of different releases agree.

| Question | Choice | Reason |
|---|---|---|
| How long? | 4 ms, by a timer | It covers a handoff on separate machines. Only the `QUEUED` response is later, for which no caller waits |
| When is it decided? | At each flush, from the applied state | A release may be in flight when the request arrives. A decision on arrival would delay the grant of a free lock by the whole 4 ms |
| How many? | 8 requests | A gateway with many unanswered requests paces its batches, and would hold back the release |
| The first request of a session? | It is deferred too | Clients do not wait for the attach |
| Which timer? | A Go timer that is moved only to an earlier time | It is set at most once in 4 ms, and 1 ms of error is harmless |
