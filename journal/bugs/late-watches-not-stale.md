# Watches named former leaders as current

An independent model-run test of recorded client histories found three cases in which a watch was 10 to 27 s late without `stale`.

| Trigger | Cause | Change | Test |
|---|---|---|---|
| The leader resigned ahead of many abandoned waiters | A tentative grant hid the release from watches, and each withdrawal made the next such grant | The first withdrawal publishes the vacancy | `TestWatchShowsTheVacancyAfterTheFirstWithdrawal` |
| A client's connection was limited to 256 kbit/s | States were skipped only at 1 MiB of queued output, beyond the kernel's buffer | States are skipped once the unacknowledged output exceeds what the client received in about the last second, or 32 KiB | `TestWatchSkipsStatesBeforeTheSocketBufferIsFull` |
| A gRPC or HTTP caller read more slowly than the lock changed | Its own buffers took thousands of messages | Each message has `sent_after_ms`, from which the caller computes its lag | `TestStreamMessagesHaveTheirSendTime` |

The third case is not fixed for a caller that ignores the new field. Its messages were current when they reached its machine, and nothing tells the gateway whether
they were read: TCP acknowledges on receipt, and HTTP/2 libraries return flow control credit in large steps. Ending each stream after a few messages would
bound the lag, but would break every caller that expects a watch to continue.
No server can fix it: until the next read, a slow caller and a prompt one have sent the same bytes, so both get the same message, and the prompt one needs it without `stale`.
Nor can a server take a message back at a cost in availability. In a trial with Go's HTTP/1.1 and HTTP/2 clients, a server aborted the stream, or reset the TCP connection,
before the caller's read. In all four cases the caller read the message first, and the error afterwards.

The second case also existed for gRPC and HTTP. At 128 kbit/s, states waited in the gateway's socket and arrived up to 40 s late. A connection with a watch now has `TCP_NOTSENT_LOWAT`,
and the same run gave 4 s, half of it in the link's queue (`TestWatchSkipsStatesThatItsSocketCannotSend`). As a cost, a message that takes that link over 10 s ends its stream.

**Cost.** After an idle period, a burst of states for one connection starts at 32 KiB per 20 ms, and doubles from there. So 1 MiB takes about 120 ms longer.
