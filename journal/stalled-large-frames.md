# Stalled large frames made a healthy client lose its locks

An independent model-run test of the [input limits](unbounded-input.md) cut 64 clients of one identity inside frames of 300 KB. Their reservations
took the identity's whole input budget until the idle timeout. A healthy client's large frame waited for 10 s with its renewals behind it, and its session expired.

While a connection waits for a reservation, the gateway now closes each connection of that identity whose reserved frame has received nothing for 1 s.
The bound on memory is unchanged. `TestStalledLargeFramesDoNotBlockAnotherConnection` shows it, and that a slow sender stays connected.

Reservations are granted in order, so each 64 stalled frames still delay a later one by about 1 s. Several hundred at one gateway, or 64 senders that are slow but never stall, can still outlast a TTL.
