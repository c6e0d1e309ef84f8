# Metrics without a cost per request

The router keeps no state per request, and a Prometheus histogram observed per request would add a clock read, a stored
timestamp and atomic updates to each. None of these options was measured.

- **Latency.** The router reads the clock when it seals a batch and when the reply arrives, and adds the batch's request
  count to one bucket of a plain array. Unweighted batches would understate the tail, because batches are largest under
  load. The price is that the time before sealing and on the client's socket is not seen.
- **Everything else** is converted from each role's `NodeStatus` during a scrape, on that role's thread. The actors do not
  import Prometheus, a new counter is exported without further code, and the same round trip is the liveness check.
- **Readiness** ignores the global leader. Otherwise a partition would take a node that is both voter and gateway out of
  its load balancer while its region still serves.
- **The page's rates** compare two page loads. A background sampler would show them at once, but every gateway would
  query every replica all the time. A short script refreshes the page, because a reload would clear the lookup field.
