# Invented handles delay another session's first renewal on a connection

- **Status.** Open, and a limit of [the reserves of shared connections](http-renewal-reserve.md). No fix was tried.
- **Found by** reasoning during that fix, and then shown on real processes.
- **Symptom.** Sixteen callers renewed invented handles on one connection, under a limit of 10 requests per second. Six sessions from another connection needed 0.4 to 8.7 s for their first renewal on it,
  with a retry every 100 ms. Two that were opened on it needed at most 40 ms.
- **Cause.** Sessions for which a connection has had no response share one reserve. Only their owner can tell a live session from an invented one.
- **Options.** A reserve for every named session would let invented handles bypass the limit. Signed handles would need a key that all gateways share.
- **Test.** `TestInventedHandlesDelayNoFirstRenewal` is the expected failure. It runs the reserves at one instant, without a server.
