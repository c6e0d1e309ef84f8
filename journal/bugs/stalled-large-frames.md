# Stalled large frames made a healthy client lose its locks

An independent model-run test of the [input limits](unbounded-input.md) cut 64 clients of one identity inside frames of 300 KB. Their reservations
took the identity's whole input budget until the idle timeout. A healthy client's large frame waited for 10 s with its renewals behind it, and its session expired.

While a connection waits for a reservation, the gateway now closes each connection of that identity whose reserved frame has received nothing for 1 s.
`TestStalledLargeFramesDoNotBlockAnotherConnection` shows it, and that a slow sender stays connected.

That was not enough. Reservations are granted in order, so several hundred stalled frames, or 64 slow ones, still outlasted a TTL. Any budget that connections share can be
filled in this way, also one that counts only received bytes. So an identity with a `lock` right now exceeds the budget instead of waiting, which closes its stalled frames in the same way.
`TestHundredsOfStalledFramesDelayNoOtherConnection` and `TestStalledFrameBeyondTheInputBudgetClosesItsConnection` show it.

Such an identity could then buffer 1 MiB on each of its `max_connections`. `FrameBuffers` now counts the buffers that are in use, and beyond 64 MiB closes the connection whose frame
has the lowest receive rate. No frame of a holder waits. `TestLargeFramesStayWithinTheInputBudget` and `TestFrameBuffersEvictTheSlowestFrame` show it.

Two designs were rejected without a trial. Handling a frame's items as they arrive does not bound one item, and an election list may have 768 KiB. Evicting the oldest frame could starve a burst,
because each client that reconnects would evict one that is nearly complete. So a frame counts as at least 1 s old, and a burst loses its least complete frames.

**Cost.** If over 64 connections of one identity send frames of 1 MiB to one gateway at the same moment, some must reconnect. Each connection may still buffer 256 KiB.
